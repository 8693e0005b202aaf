//! What a token must say, and the tokens of outside issuers.

use std::{fs, time::Duration};

use aws_lc_rs::signature::Ed25519KeyPair;
use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood::{App, Config, Device};
use driftwood_client::{Client, Error, Profile, api::ErrorCode};
use driftwood_protocol::Issuer;
use driftwood_testkit::Edges;
use serde_json::json;

use crate::{
    harness::*,
    login::{Key, Login, now, with},
};

const SQL: &str = "
    CREATE TABLE plays (song BIGINT PRIMARY KEY, count COUNTER);
    GRANT SELECT, INSERT ON plays TO phone;
    GRANT ALL ON plays TO operator;";

struct Site {
    edges: Edges,
    desk: Desk,
}

impl Site {
    fn new(size: u16) -> Self {
        Self::running(SQL, size)
    }

    fn running(sql: &str, size: u16) -> Self {
        let site = Self { edges: Edges::started(sql, size), desk: Desk::new(sql) };
        (0..size.into()).for_each(|seat| site.await_ready(seat));
        site
    }

    fn await_ready(&self, seat: usize) {
        Client::only_at(&self.edges.operator_profile(), seat).unwrap().ready().unwrap();
    }

    fn try_run(&self, line: &str) -> Result<String, String> {
        self.desk.feed(&format!("{line} --cluster {}", self.edges.folder.path().display()), "")
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        self.try_run(line).unwrap()
    }

    fn client(&self, seat: usize, token: &str) -> Client {
        let profile = Profile { token: token.into(), ..self.edges.operator_profile() };
        Client::only_at(&profile, seat).unwrap().with_patience(Duration::ZERO)
    }

    /// "taken", or why the edge refuses the token.
    fn verdict(&self, seat: usize, token: &str) -> String {
        verdict(&mut self.client(seat, token))
    }

    fn phone(&self, folder: &str, token: &str) -> Device {
        let Profile { edges, ca, .. } = self.edges.operator_profile();
        let mut config = Config::new(App::from_sql(SQL).unwrap(), edges, ca, token);
        config.store.witness_folder = self.edges.path("phones");
        let phone = Device::open(self.edges.path(folder), config).unwrap();
        phone.subscribe("plays").unwrap();
        phone
    }
}

fn verdict(client: &mut Client) -> String {
    match client.schema() {
        Ok(_) => "taken".into(),
        Err(Error::Refused { code: ErrorCode::Unauthorized, message }) => message,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_device_and_an_edge_read_an_outside_issuers_nested_claims_alike() {
    let policy = "CREATE POLICY own ON plays FOR INSERT TO phone WITH CHECK (
        song = auth.jwt()->'app'->>'song' AND (auth.jwt()->>'paid')::BOOLEAN
        AND auth.uid() = (auth.jwt()->>'iss') || '#' || (auth.jwt()->>'sub'));";
    let (site, key) = (Site::running(&[SQL, policy].concat(), 1), Key::ecdsa("a"));
    let login = Login::start(&[&key]);
    site.run(&format!("{} --role phone", login.add()));
    let token = |song: i64| login.token(&key, json!({"app": {"song": song}, "paid": true}));
    let phone = site.phone("a", &token(7));
    phone.sync().unwrap();
    assert!(phone.add("plays", 8, 1).is_err());
    phone.add("plays", 7, 1).unwrap();
    phone.set_token(&token(8)).unwrap();
    phone.add("plays", 8, 1).unwrap();
    assert!(phone.sync().unwrap().safe);
}

#[test]
fn every_registered_claim_is_checked_and_a_refusal_names_it() {
    let (site, key) = (Site::new(1), Key::ecdsa("a"));
    let login = Login::start(&[&key]);
    site.run(&format!("{} --role phone", login.add()));
    let pem = fs::read_to_string(site.edges.folder.path().join("authority/token.key")).unwrap();
    let der = BASE64_STANDARD.decode(pem.lines().nth(1).unwrap()).unwrap();
    let own_key = Key::from_pair("own", Ed25519KeyPair::from_pkcs8_maybe_unchecked(&der).unwrap());
    let claims = json!({"sub": "ann", "role": "phone", "exp": now() + 3600});
    let own = |changes| own_key.token(json!({}), with(claims.clone(), changes));

    for (changes, expected) in [
        (json!({"nbf": now() + 30, "iat": now(), "jti": "1", "other": [1]}), "taken"),
        (json!({"exp": now() as f64 + 100.5, "nbf": -1.5}), "taken"),
        (json!({"nbf": now() + 86_400}), "not valid yet: its nbf"),
        (json!({"nbf": 1e30}), "not valid yet: its nbf"),
        (json!({"nbf": "tomorrow"}), "nbf must be a number"),
        (json!({"exp": now() - 100}), "has expired"),
        (json!({"exp": -1}), "has expired"),
        (json!({"exp": "never"}), "exp must be a number"),
        (json!({"exp": null}), "has no exp"),
        (json!({"iat": true}), "iat must be a number"),
        (json!({"sub": null}), "has no sub"),
        (json!({"sub": 7}), "sub must be a string"),
        (json!({"jti": 7}), "jti must be a string"),
        (json!({"iss": ["a"]}), "iss must be a string"),
        (json!({"aud": [7]}), "aud must be a string"),
        (json!({"role": ["phone"]}), "role must be a string"),
    ] {
        assert_says(&site.verdict(0, &own(changes.clone())), expected);
        assert_says(&site.verdict(0, &login.token(&key, changes)), expected);
    }
    let twice = format!(r#"{{"sub": "a", "role": "phone", "exp": {}, "sub": "b"}}"#, now() + 99);
    for (token, expected) in [
        (own(json!({"iss": login.issuer})), "taken"),
        (own(json!({"aud": "game"})), "has an aud"),
        (own(json!({"aud": []})), "has an aud"),
        (own(json!({"role": null})), "has no role"),
        (own(json!({"home": 1 << 16})), "home must be"),
        (own_key.token(json!({"crit": ["b64"]}), &claims), "has crit"),
        (own_key.token(json!({}), twice), "not a JWT"),
        (login.token(&key, json!({"aud": ["other", "game"], "home": "Paris"})), "taken"),
        (login.token(&key, json!({"aud": "other"})), "aud does not name"),
        (login.token(&key, json!({"aud": []})), "aud does not name"),
        (login.token(&key, json!({"sub": ""})), "sub must be a string that is not empty"),
        (login.token(&key, json!({"aud": null})), "has no aud"),
        (login.token(&key, json!({"iss": "https://other.test/"})), "iss is no issuer"),
    ] {
        assert_says(&site.verdict(0, &token), expected);
    }
}

#[test]
fn an_issuer_gives_only_its_own_roles_and_subjects_under_its_own_keys() {
    let site = Site::new(1);
    let keys = [Key::rsa("r"), Key::ecdsa("c"), Key::eddsa("d")];
    let (login, other_key) = (Login::start(&keys.each_ref()), Key::eddsa("d"));
    let other = Login::start(&[&other_key]);
    site.run(&format!("{} --role phone", login.add()));
    site.run(&format!("{} --role phone --role operator", other.add()));
    assert_says(&site.run("auth list"), "operator, phone");
    for key in &keys {
        assert_eq!(site.verdict(0, &login.token(key, json!({}))), "taken");
    }
    let claims = json!({"iss": login.issuer, "aud": "game", "sub": "ann", "exp": now() + 99});
    for (token, expected) in [
        (keys[0].token(json!({"kid": null}), &claims), "taken"),
        (keys[0].token(json!({"alg": "HS256", "kid": "secret"}), &claims), "alg must be"),
        (keys[0].token(json!({"alg": "none"}), &claims), "alg must be"),
        (keys[0].token(json!({"alg": "ES256"}), &claims), "match no key"),
        (other_key.token(json!({"jwk": other_key.jwk}), &claims), "not signed by its issuer"),
        (login.token(&keys[0], json!({"role": "operator"})), "role is not one"),
        (login.token(&keys[0], json!({"role": "administrator"})), "role is not one"),
        (other.token(&other_key, json!({})), "has no role"),
    ] {
        assert_says(&site.verdict(0, &token), expected);
    }

    let anns = [
        login.token(&keys[0], json!({})),
        other.token(&other_key, json!({"role": "phone"})),
        site.edges.token("ann"),
    ];
    site.run(&format!("revoke {}#ann", login.issuer));
    assert_eq!(anns.each_ref().map(|it| site.verdict(0, it) == "taken"), [false, true, true]);

    let mut connected = site.client(0, &anns[1]);
    assert_eq!(verdict(&mut connected), "taken");
    site.run(&format!("auth remove --issuer {}", other.issuer));
    assert_says(&verdict(&mut connected), "iss is no issuer");
    assert!(!site.run("auth list").contains(&other.issuer));
}

#[test]
fn keys_rotate_and_an_issuer_that_is_down_stops_no_sync() {
    let (mut site, old, new) = (Site::new(3), Key::ecdsa("old"), Key::rsa("new"));
    let login = Login::start(&[&old]);
    site.edges.stop_edge(2);
    assert_says(&site.run(&format!("{} --role phone", login.add())), "will tell edge 2");
    let (old_token, new_token) = (login.token(&old, json!({})), login.token(&new, json!({})));
    let phone = site.phone("phone", &old_token);
    phone.add("plays", 1, 5).unwrap();
    assert!(phone.sync().unwrap().safe);

    // An edge that has never reached the issuer has the keys that it was added with.
    login.go_down();
    site.edges.start_edge(2);
    eventually(|| site.verdict(2, &old_token) == "taken");

    let mut connected = site.client(0, &old_token);
    assert_eq!(verdict(&mut connected), "taken");
    login.publish(&[&new]);
    eventually(|| site.verdict(0, &new_token) == "taken");
    assert_says(&verdict(&mut connected), "withdrawn");

    login.go_down();
    site.edges.stop_edge(0);
    site.edges.start_edge(0);
    assert_says(&site.verdict(0, &old_token), "withdrawn");
    phone.set_token(&new_token).unwrap();
    phone.add("plays", 1, 2).unwrap();
    phone.set_edges([2, 1, 0].map(|seat| site.edges.url(seat))).unwrap();
    assert!(phone.sync().unwrap().safe);
    assert_eq!(phone.value("plays", 1).unwrap(), 7.into());

    let before = *login.fetches.lock().unwrap();
    let unknown = login.token(&Key::eddsa("unknown"), json!({}));
    (0..50).for_each(|_| assert_says(&site.verdict(0, &unknown), "match no key"));
    assert!(*login.fetches.lock().unwrap() - before < 25);
}

#[test]
fn only_the_holder_of_the_cas_key_adds_an_issuer_and_mistakes_are_refused() {
    let (site, key) = (Site::new(1), Key::eddsa("a"));
    let (login, keyless) = (Login::start(&[&key]), Login::start(&[]));
    let add = format!("{} --role phone", login.add());
    for (line, advice) in [
        (format!("{add} --role administrator"), "only the cluster's own key"),
        (format!("{add} --role phoen"), "did you mean `phone`"),
        (add.replace("/ --audience", "/# --audience"), "have a #"),
        (add.replacen("http://127.0.0.1", "http://login.invalid", 1), "only from an https:// URL"),
        (format!("{} --role phone", keyless.add()), "has no signing key"),
        ("auth remove --issuer nobody".into(), "has no issuer nobody"),
    ] {
        assert_says(&site.try_run(&line).unwrap_err(), advice);
    }
    let mut thief = site.client(0, &site.edges.token_as("thief", "administrator"));
    let mut charter = thief.charter().unwrap();
    charter.set_issuer(&login.issuer, Some(Issuer::default()), 0);
    assert!(matches!(
        thief.amend(&charter),
        Err(Error::Refused { code: ErrorCode::Forbidden, .. })
    ));

    site.run(&add);
    site.run("rotate token-key");
    let file = fs::read_to_string(site.edges.folder.path().join("cluster.toml")).unwrap();
    assert_says(&file, &login.issuer);
    assert_eq!(site.verdict(0, &login.token(&key, json!({}))), "taken");
    fs::remove_file(site.edges.folder.path().join("authority/ca.key")).unwrap();
    assert_says(&site.try_run(&add).unwrap_err(), "authority/ca.key");
}
