//! What is posted, how often, and who may see where.

use std::fs;

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_client::{
    Client,
    api::{Webhook, WebhookId},
};
use driftwood_testkit::{Edges, for_a_while, until};
use serde_json::json;

use super::*;
use crate::harness::{Desk, assert_says, eventually};

#[test]
fn an_event_is_signed_and_a_raised_cap_that_is_passed_is_another() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let _cluster = desk.up(1);
    let name = "\"}\r\nwebhook-id: forged\r\n\r\n<b>é";
    let mut first = campaign(1, 2);
    first["row"]["name"] = name.into();
    write(&desk.profile(), 0, [first, campaign(2, 9), impressions(1, 2), impressions(2, 8)]);
    let add = format!("webhook add capped {}", receiver.url);
    let added = desk.json(&add);
    assert_eq!(desk.json(&add), added);
    await_taken(&receiver, [(1, 2)]);

    let request = receiver.requests().remove(0);
    assert_eq!(request.line, format!("POST {} HTTP/1.1", Receiver::PATH));
    let data = json!({"view": "capped", "row": {"id": 1, "cap": 2, "name": name}});
    assert_eq!(request.json(), json!({"type": "row.entered", "data": data}));
    let decode = |text: &str, prefix| BASE64_STANDARD.decode(text.strip_prefix(prefix).unwrap());
    let secret = decode(added["secret"].as_str().unwrap(), "whsec_").unwrap();
    let [id, timestamp, signature] =
        ["id", "timestamp", "signature"].map(|it| &request.headers[&format!("webhook-{it}")]);
    let (key, signed) =
        (hmac::Key::new(hmac::HMAC_SHA256, &secret), format!("{id}.{timestamp}.{}", request.body));
    hmac::verify(&key, signed.as_bytes(), &decode(signature, "v1,").unwrap()).unwrap();

    write(&desk.profile(), 0, [campaign(1, 5)]);
    write(&desk.profile(), 0, [impressions(1, 3)]);
    await_taken(&receiver, [(1, 2), (1, 5)]);
}

#[test]
fn five_edges_post_each_event_once_and_none_after_a_removal() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let _cluster = desk.up(5);
    let id = desk.json(&format!("webhook add capped {}", receiver.url))["id"].take();
    for seat in 0..5 {
        write(&desk.profile(), seat as usize, (seat * 100..(seat + 1) * 100).flat_map(capped));
    }
    await_taken(&receiver, (0..500).map(|id| (id, 1)));
    for_a_while(|| assert_eq!(receiver.requests().len(), 500));
    assert!(!desk.run("status --wait 60").contains("webhook"));

    assert_says(&desk.run("webhook list"), &receiver.url);
    desk.run(&format!("webhook remove {}", id.as_str().unwrap()));
    assert_says(&desk.run("webhook list"), "no webhooks");
    let folder = driftwood_edge::cluster::ClusterFolder::open(&desk.path("driftwood-cluster"));
    let queues = |seat| fs::read_dir(folder.as_ref().unwrap().data_path(seat).join("webhooks"));
    assert_eq!((0..5).flat_map(queues).count(), 3, "only three edges send");
    eventually(|| (0..5).flat_map(queues).flatten().count() == 0);
    write(&desk.profile(), 0, capped(500));
    desk.run("status --wait 60");
    assert_eq!(receiver.requests().len(), 500);
}

#[test]
fn an_operator_sees_what_waits_and_why_but_neither_address_nor_secret() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let _cluster = desk.up(1);
    let added = desk.json(&format!("webhook add capped {}", receiver.url));
    let [id, secret] = ["id", "secret"].map(|it| added[it].as_str().unwrap());
    receiver.answer(|it| Some(if it.body.contains(r#""id":1"#) { 302 } else { 200 }));
    write(&desk.profile(), 0, capped(1));
    until(|| desk.run("status"), |it| it.contains("the receiver answered 302"));
    // The event that is refused holds up no other.
    write(&desk.profile(), 0, capped(2));
    until(|| receiver.taken(), |taken| *taken == [(2, 1)].into());
    assert!(receiver.requests().iter().all(|it| it.line.contains(Receiver::PATH)));

    await_waiting(&desk.profile(), &[0], 1);
    let Profile { token, edges, .. } = desk.profile();
    let shown = desk.shell(&format!(
        "for path in metrics v1/charter v1/status v1/cluster v1/webhooks; do curl -sS \
         --cacert driftwood-cluster/ca.pem -H 'Authorization: Bearer {token}' {}/$path; done; \
         cat driftwood-cluster/cluster.toml",
        edges[0]
    ));
    assert_says(&shown, "\ndriftwood_webhook_waiting_events 1\n");
    assert_says(&shown, id);
    assert_says(&shown, "needs the role `administrator`");
    assert!(!shown.contains(Receiver::PATH) && !shown.contains(&secret[6..]), "{shown}");
}

#[test]
fn status_fails_while_the_view_is_gone_and_the_webhook_resumes_with_it() {
    let (desk, receiver) = (Desk::new(APP), Receiver::start());
    let _cluster = desk.up(1);
    desk.run(&format!("webhook add capped {}", receiver.url));
    fs::write(desk.path("less.sql"), APP.split("CREATE VIEW capped").next().unwrap()).unwrap();
    desk.run("apply less.sql");
    let says_so = |it: &Result<_, String>| it.as_ref().is_err_and(|it| it.contains("no view"));
    until(|| desk.feed("status", ""), says_so).unwrap_err();
    write(&desk.profile(), 0, capped(1));
    desk.run("apply app.sql");
    await_taken(&receiver, [(1, 1)]);
    desk.run("status --wait 60");
}

#[test]
fn a_webhook_that_cannot_work_is_refused_with_the_reason() {
    let (edges, receiver) = (Edges::started(APP, 1), Receiver::start());
    let mut client = Client::new(&edges.folder.administrator().unwrap()).unwrap();
    let secret = |byte| format!("whsec_{}", BASE64_STANDARD.encode([byte; 24]));
    let good = || Webhook { view: "capped".into(), url: receiver.url.clone(), secret: secret(0) };
    let id = client.add_webhook(&good()).unwrap();
    client.remove_webhook(&id).unwrap();
    client.remove_webhook(&id).unwrap();
    let unknown = client.remove_webhook(&WebhookId { id: "1".into() });
    assert_says(&unknown.unwrap_err().to_string(), "no webhook");
    for byte in 1..=16 {
        client.add_webhook(&Webhook { secret: secret(byte), ..good() }).unwrap();
    }
    for (webhook, reason) in [
        (good(), "has been removed"),
        (Webhook { secret: secret(17), ..good() }, "may have 16"),
        (Webhook { view: "caped".into(), ..good() }, "no view"),
        (Webhook { view: "mine".into(), ..good() }, "claims"),
        (Webhook { url: "http://receiver.invalid/".into(), ..good() }, "https://"),
        (Webhook { url: format!("{}\r\nx: y", receiver.url), ..good() }, "https://"),
        (Webhook { url: receiver.url.repeat(100), ..good() }, "2048 bytes"),
        (Webhook { secret: "whsec_c2hvcnQ=".into(), ..good() }, "24 to 64"),
    ] {
        assert_says(&client.add_webhook(&webhook).unwrap_err().to_string(), reason);
    }
    assert_eq!(client.webhooks().unwrap().len(), 16);
}
