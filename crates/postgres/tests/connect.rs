//! Connecting to a real server.

use driftwood_postgres::{Database, is_transient};
use driftwood_testkit::Postgres;

fn is_encrypted(url: &str) -> anyhow::Result<bool> {
    let query = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
    Ok(Database::from_url(url)?.connect()?.query_one(query, &[])?.get(0))
}

fn may_pass(error: &anyhow::Error) -> bool {
    is_transient(error.downcast_ref().unwrap())
}

#[test]
fn each_sslmode_checks_what_libpq_does() {
    let (server, stranger) = (Postgres::start(), Postgres::start());
    let with = |options: &str| format!("{}?{options}", server.url());
    let trusting = |mode: &str, whom: &Postgres| {
        with(&format!("sslmode={mode}&connect_timeout=5&sslrootcert={}", whom.ca_path().display()))
    };
    assert!(!is_encrypted(&with("sslmode=disable")).unwrap());
    assert!(is_encrypted(&server.url()).unwrap());
    assert!(is_encrypted(&with("sslmode=require")).unwrap());
    assert!(is_encrypted(&with("sslmode=verify-full")).is_err());
    for mode in ["require", "verify-ca", "verify-full"] {
        assert!(is_encrypted(&trusting(mode, &server)).unwrap());
        assert!(!may_pass(&is_encrypted(&trusting(mode, &stranger)).unwrap_err()));
        let misnamed = trusting(mode, &server).replace("@127.0.0.1", "@other.invalid");
        let outcome = is_encrypted(&format!("{misnamed}&hostaddr=127.0.0.1"));
        assert_eq!(outcome.is_err(), mode == "verify-full", "{mode}");
    }
}

#[test]
fn a_killed_server_is_worth_waiting_for_and_a_wrong_password_is_not() {
    let mut server = Postgres::start();
    let mut client = Database::from_url(&server.url()).unwrap().connect().unwrap();
    client.batch_execute("CREATE TABLE t AS SELECT 7 AS n").unwrap();
    let wrong = server.url().replace(Postgres::PASSWORD, "hunter2");
    let refusal = is_encrypted(&wrong).unwrap_err();
    assert!(!may_pass(&refusal) && !format!("{refusal:?}").contains("hunter2"));

    server.kill();
    assert!(is_transient(&client.batch_execute("SELECT").unwrap_err()));
    assert!(may_pass(&is_encrypted(&server.url()).unwrap_err()));
    server.restart();
    assert_eq!(server.client().query_one("SELECT n FROM t", &[]).unwrap().get::<_, i32>(0), 7);
}

#[test]
fn a_bad_url_is_refused_without_its_password() {
    for url in [
        "mysql://me:hunter2@db/x",
        "host=db password=hunter2",
        "postgres://me:a@hunter2@db/x",
        "postgres://me:hunter2/x",
        "postgres://me:hunter2@db:port/x",
        "postgres://me:hunter2@db/x?sslmode=maybe",
        "postgres://me@db/x?password=hunter2&colour=red",
        "postgres://me:hunter2@a,b/x",
    ] {
        let refusal = Database::from_url(url).err().expect(url);
        assert!(!format!("{refusal:?}").contains("hunter2"), "{refusal:?}");
    }
    let database = Database::from_url("postgresql://me:hunter2?@db/x?password=hunter2").unwrap();
    assert_eq!(database.to_string(), "postgres://me@db:5432/x");
}
