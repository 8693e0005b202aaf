//! Connecting to a real server.

use std::{
    collections::BTreeMap,
    fs,
    io::{Read, Write},
    net::TcpListener,
    process::Command,
    thread,
};

use driftwood_postgres::{Database, Replication, is_transient};
use driftwood_testkit::{Postgres, eventually};

fn is_encrypted(url: &str) -> anyhow::Result<bool> {
    let query = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
    Ok(Database::from_url(url)?.connect()?.query_one(query, &[])?.get(0))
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
        assert!(!is_transient(&is_encrypted(&trusting(mode, &stranger)).unwrap_err()));
        let misnamed = trusting(mode, &server).replace("@127.0.0.1", "@other.invalid");
        let outcome = is_encrypted(&format!("{misnamed}&hostaddr=127.0.0.1"));
        assert_eq!(outcome.is_err(), mode == "verify-full", "{mode}");
    }
}

/// Whether `psql`, an ordinary connection and a replication connection get in.
fn outcomes(url: &str, variables: &BTreeMap<&str, &str>) -> [bool; 3] {
    let mut psql = Command::new(driftwood_packages::postgres::programs().unwrap().join("psql"));
    let theirs = psql.env_clear().envs(variables).args(["-Xwc", "SELECT", url]).output().unwrap();
    let database = Database::in_environment(url, &|name| variables.get(name).map(|&it| it.into()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    [
        theirs.status.success(),
        database.as_ref().is_ok_and(|it| it.connect().is_ok()),
        database.as_ref().is_ok_and(|it| runtime.block_on(Replication::open(it)).is_ok()),
    ]
}

#[test]
fn both_kinds_of_connection_trust_the_servers_that_psql_trusts() {
    let (server, stranger) = (Postgres::start(), Postgres::start());
    let homes = [None, Some(&server), Some(&stranger)].map(|trusted| {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join(".postgresql")).unwrap();
        if let Some(trusted) = trusted {
            fs::copy(trusted.ca_path(), home.path().join(".postgresql/root.crt")).unwrap();
        }
        home
    });
    let [empty, right_home, wrong_home] = homes.each_ref().map(|it| it.path().display());
    let [right, wrong] = [&server, &stranger].map(|it| it.ca_path().display().to_string());
    let table = format!(
        "yes ?
         yes ?sslrootcert={right}
         yes ?sslmode=require HOME={right_home}
         no ?sslmode=require HOME={wrong_home}
         yes ?sslmode=verify-ca HOME={right_home}
         no ?sslmode=verify-ca HOME={wrong_home}
         no ?sslmode=verify-ca
         no ?%73slmode=verify-full HOME={wrong_home}
         yes ?sslrootcert={right} PGSSLMODE=verify-full PGSSLROOTCERT={wrong}
         no ? PGSSLMODE=verify-full PGSSLROOTCERT={wrong} HOME={right_home}
         yes ?sslmode=disable PGSSLMODE=verify-full PGSSLROOTCERT={wrong}
         no ? PGREQUIRESSL=1 HOME={wrong_home}
         no ? PGSSLMODE=
         yes ? PGCHANNELBINDING=require
         no ?sslmode=disable PGCHANNELBINDING=require
         yes ?sslmode=require PGSSLMAXPROTOCOLVERSION=TLSv1.2
         no ?sslmode=require PGSSLMINPROTOCOLVERSION=TLSv1.3 PGSSLMAXPROTOCOLVERSION=TLSv1.2
         no ? PGGSSENCMODE=require
         yes ?application_name=me@home"
    );
    for line in table.lines() {
        let words = Vec::from_iter(line.split_whitespace());
        let home = format!("HOME={empty}");
        let variables = [&*home].into_iter().chain(words[2..].iter().copied());
        let variables = variables.map(|it| it.split_once('=').unwrap()).collect();
        assert_eq!(
            outcomes(&(server.url() + words[1]), &variables),
            [words[0] == "yes"; 3],
            "{line}"
        );
    }
}

#[test]
fn both_kinds_of_connection_log_in_with_each_kind_of_password() {
    let server = Postgres::start();
    let mut client = server.client();
    let rules: String = client.query_one("SHOW hba_file", &[]).unwrap().get(0);
    let roles = "CREATE ROLE plain LOGIN REPLICATION PASSWORD 'mc²';
        CREATE ROLE salted LOGIN REPLICATION PASSWORD 'mc²';
        SET password_encryption = md5; CREATE ROLE hashed LOGIN REPLICATION PASSWORD 'mc²';
        SELECT pg_reload_conf()";
    fs::write(rules, "host all plain all password\nhost all salted,hashed all md5\n").unwrap();
    client.batch_execute(roles).unwrap();
    eventually(|| is_encrypted(&server.url()).is_err());
    for role in ["plain", "salted", "hashed"] {
        let url = format!("postgres://{role}@{}", server.url().split_once('@').unwrap().1);
        for (password, is_right) in [("mc²", true), ("other", false)] {
            assert_eq!(outcomes(&url, &[("PGPASSWORD", password)].into()), [is_right; 3], "{role}");
        }
    }
}

#[test]
fn both_kinds_of_connection_do_without_tls_only_where_psql_does() {
    let server = Postgres::start();
    let mut client = server.client();
    let rules: String = client.query_one("SHOW hba_file", &[]).unwrap().get(0);
    fs::write(rules, "hostnossl all all all scram-sha-256\n").unwrap();
    client.batch_execute("SELECT pg_reload_conf()").unwrap();
    let url = |mode| format!("{}?sslmode={mode}", server.url());
    eventually(|| is_encrypted(&url("require")).is_err());
    for (mode, connects) in [("allow", true), ("prefer", true), ("require", false)] {
        assert_eq!(outcomes(&url(mode), &BTreeMap::new()), [connects; 3], "{mode}");
    }
}

#[test]
fn an_option_of_psql_is_taken_or_refused_by_name() {
    let server = Postgres::start();
    let url = |option| format!("{}?{option}", server.url());
    let taken =
        "gssencmode=disable&keepalives_count=3&client_encoding=utf8&target_session_attrs=primary";
    assert_eq!(outcomes(&url(taken), &BTreeMap::new()), [true; 3]);
    for option in
        ["gssencmode=require", "sslkey=a", "target_session_attrs=standby", "sslnegotiation=direct"]
    {
        let refusal = Database::from_url(&url(option)).err().expect(option).to_string();
        assert!(refusal.contains(option.split('=').next().unwrap()), "{refusal}");
    }
}

#[test]
fn a_killed_server_is_worth_waiting_for_and_a_wrong_password_is_not() {
    let mut server = Postgres::start();
    let mut client = Database::from_url(&server.url()).unwrap().connect().unwrap();
    client.batch_execute("CREATE TABLE t AS SELECT 7 AS n").unwrap();
    let wrong = server.url().replace(Postgres::PASSWORD, "hunter2");
    let refusal = is_encrypted(&wrong).unwrap_err();
    assert!(!is_transient(&refusal) && !format!("{refusal:?}").contains("hunter2"));

    server.kill();
    assert!(is_transient(&client.batch_execute("SELECT").unwrap_err()));
    assert!(is_transient(&is_encrypted(&server.url()).unwrap_err()));
    server.restart();
    assert_eq!(server.client().query_one("SELECT n FROM t", &[]).unwrap().get::<_, i32>(0), 7);
}

#[test]
fn a_server_that_dies_during_the_handshake_is_worth_waiting_for() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgres://me@{}/x?sslmode=require", listener.local_addr().unwrap());
    // To leave bytes unread resets the connection, and to read all just ends it.
    thread::spawn(move || {
        for (socket, bytes) in listener.incoming().zip([1, 1, 1 << 16, 1 << 16]) {
            let mut socket = socket.unwrap();
            socket.read_exact(&mut [0; 8]).unwrap();
            socket.write_all(b"S").unwrap();
            assert_ne!(socket.read(&mut vec![0; bytes]).unwrap(), 0);
        }
    });
    let database = Database::from_url(&url).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for _ in 0..2 {
        let ordinary = database.connect().err().unwrap();
        let replication = runtime.block_on(Replication::open(&database)).err().unwrap();
        assert!(
            is_transient(&ordinary) && replication.is_transient(),
            "{ordinary:?} {replication:?}"
        );
    }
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
        "postgres://db?password=hunter2&user=me@home",
        "postgres://db:5432?user=me&password=a@hunter2",
        "postgres://me:a@hunter2/b@db/x",
        "postgres://me@db/x?password=a&hunter2=b",
    ] {
        let refusal = Database::from_url(url).err().expect(url);
        assert!(!format!("{refusal:?}").contains("hunter2"), "{refusal:?}");
    }
    let database = Database::from_url("postgresql://me:hunter2?@db/x?password=hunter2").unwrap();
    assert_eq!(database.to_string(), "postgres://me@db:5432/x");
    let database = Database::from_url("postgres://db/x?password=a@hunter2&user=me@home").unwrap();
    assert_eq!(database.to_string(), "postgres://me@home@db:5432/x");
}
