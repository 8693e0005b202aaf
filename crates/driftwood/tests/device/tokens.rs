//! Tokens come and go; writes stay.

use driftwood::{App, Device, Error, OpenError};

use crate::cluster::{Cluster, play};

#[test]
fn an_expired_token_costs_no_write() {
    let cluster = Cluster::running(1);
    let mut config = cluster.config("a");
    config.token = cluster.expired_token("a");
    let phone = cluster.open("a", config);
    play(&phone, 10);
    assert!(matches!(phone.sync(), Err(Error::Unauthorized { .. })));
    play(&phone, 1);

    phone.set_token(&cluster.token("a")).unwrap();
    assert!(phone.sync().unwrap().safe);
    cluster.assert_count(11);
}

#[test]
fn another_devices_token_is_refused_because_a_resend_would_count_twice() {
    let cluster = Cluster::stopped(1);
    let phone = cluster.phone("a");
    assert!(matches!(
        phone.set_token(&cluster.token("b")),
        Err(Error::Open(OpenError::Foreign(_)))
    ));
    assert!(matches!(phone.set_token("not a token"), Err(Error::Config(_))));
    drop(phone);
    let opened = Device::open(cluster.path("a"), cluster.config("b"));
    assert!(matches!(opened, Err(Error::Open(OpenError::Foreign(_)))));
}

#[test]
fn another_application_is_refused_at_once() {
    let cluster = Cluster::running(1);
    let mut config = cluster.config("a");
    config.app = App::from_sql("CREATE SET other (id BIGINT PRIMARY KEY);").unwrap().into();
    let error = Device::open(cluster.path("a"), config).unwrap().sync().unwrap_err();
    assert!(
        matches!(&error, Error::Refused { message, .. } if message.contains("SQL file")),
        "{error}"
    );
}

#[test]
fn a_lesser_role_strands_no_write_even_if_the_earlier_token_has_expired() {
    let cluster = Cluster::running(1);
    let phone = cluster.phone("a");
    phone.set_token(&cluster.expired_token("a")).unwrap();
    play(&phone, 3);
    drop(phone);
    let mut config = cluster.config("a");
    config.token = cluster.token_as("a", "listener");
    assert!(cluster.open("a", config).sync().unwrap().safe);
    cluster.assert_count(3);
}

#[test]
fn writes_that_an_edge_declines_do_not_hold_up_the_views() {
    let cluster = Cluster::running(1);
    let (phone, other) = (cluster.phone("a"), cluster.phone("b"));
    phone.set_token(&Cluster::stopped(1).token("a")).unwrap();
    play(&phone, 1);
    play(&other, 5);
    other.sync().unwrap();

    phone.set_token(&cluster.token_as("a", "listener")).unwrap();
    let report = phone.sync().unwrap();
    assert!(!report.safe && report.current && report.waiting == 1);
    assert_eq!(phone.value("plays", 1).unwrap(), 5.into());

    phone.set_token(&cluster.token("a")).unwrap();
    assert!(phone.sync().unwrap().safe);
    cluster.assert_count(6);
}

#[test]
fn an_upload_that_is_refused_whole_does_not_hold_up_the_views() {
    let cluster = Cluster::running(1);
    let (mut phone, other) = (cluster.phone("a"), cluster.phone("b"));
    let app = cluster.config("a").app;
    let (plays, _) = app.relations().find(|(_, it)| it.name == "plays").unwrap();
    let allowance = app.may_write("phone", plays).unwrap().amount as i64;
    let mut written = 0;
    let is_refused = (0..20).any(|_| {
        phone.add("plays", 2, allowance).unwrap();
        written += allowance;
        !phone.sync().is_ok_and(|report| report.safe)
    });
    assert!(is_refused, "the subject never got over its pace");

    // The first sync knows that it must pause. Once reopened, the phone has to be told again.
    for count in [5, 10] {
        play(&other, 5);
        other.sync().unwrap();
        assert!(!phone.sync().is_ok_and(|report| report.safe));
        assert_eq!(phone.value("plays", 1).unwrap(), count.into());
        assert_eq!(phone.value("plays", 2).unwrap(), written.into());
        drop(phone);
        phone = cluster.phone("a");
    }
}

#[test]
fn an_outside_token_with_no_role_needs_one_from_the_game_and_names_another_subject() {
    // {"iss":"login","aud":"game","sub":"a"}, unsigned: only edges check that.
    let token = "e30.eyJpc3MiOiJsb2dpbiIsImF1ZCI6ImdhbWUiLCJzdWIiOiJhIn0.";
    let cluster = Cluster::stopped(1);
    let mut config = cluster.config("a");
    config.token = token.into();
    let opened = Device::open(cluster.path("a"), config.clone());
    assert!(matches!(opened, Err(Error::Config(advice)) if advice.contains("option `role`")));

    config.role = Some("listener".into());
    let phone = cluster.open("a", config);
    phone.set_token(token).unwrap();
    assert_eq!(phone.readable(), ["plays"]);
    assert!(matches!(phone.set_token(&cluster.token("a")), Err(Error::Open(_))));
    phone.set_token(&cluster.token("login#a")).unwrap();
}
