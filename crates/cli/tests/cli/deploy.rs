//! The files in `deploy/`, each checked by its own tool and, where it can be, against real edges.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use driftwood_client::{
    Client, Profile,
    api::{Durability, ReadRequest},
};
use driftwood_edge::cluster::Addresses;
use serde_json::{Value as Json, json};

use crate::harness::{DRIFTWOOD, Desk, PINECREST, Running, assert_says, eventually};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn read(name: &str) -> String {
    fs::read_to_string(Path::new(DEPLOY).join(name)).unwrap()
}

#[test]
fn the_alerts_fire_when_they_should_and_each_has_a_runbook() {
    Desk::new("").shell(&format!("promtool test rules '{DEPLOY}/prometheus/alerts.test.yml'"));
    let (runbooks, tests) =
        (read("../docs/operating/runbooks.md"), read("prometheus/alerts.test.yml"));
    for alert in read("prometheus/alerts.yml").lines().filter_map(|it| it.split("alert: ").nth(1)) {
        assert_says(&runbooks, &format!("\n## {alert}\n"));
        assert_says(&tests, alert);
    }
}

#[test]
fn prometheus_finds_every_metric_that_the_alerts_and_the_dashboard_use() {
    let desk = Desk::new(PINECREST);
    let cluster = desk.up(3);
    desk.run("token phone --role phone --save phone.toml");
    desk.run("device phone init app.sql --profile phone.toml");
    desk.run("device phone add impressions 7");
    desk.run("device phone sync");
    let prometheus = Prometheus::watching(&desk);
    eventually(|| !prometheus.ask("count(driftwood_updates_seen == 1) == 3").is_empty());

    let texts = read("prometheus/alerts.yml") + &read("grafana/dashboard.json");
    let words = texts.split(|c: char| !c.is_alphanumeric() && c != '_');
    for metric in BTreeSet::from_iter(words.filter(|word| word.starts_with("driftwood_"))) {
        assert_ne!(prometheus.ask(metric), "", "no edge gives {metric}");
    }
    let dashboard: Json = read("grafana/dashboard.json").parse().unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        prometheus.ask(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    }

    cluster.kill(2);
    for alert in ["DriftwoodEdgeDown", "DriftwoodLedgerShortOfCopies"] {
        eventually(|| prometheus.ask("ALERTS").contains(alert));
    }
}

#[test]
fn the_statefulset_fits_the_schemas_and_its_edge_outlives_a_reboot_while_cut_off() {
    let environment = Path::new(env!("CARGO_TARGET_TMPDIR")).join("kubernetes-validate");
    let validate = driftwood_packages::python_program(&environment, "kubernetes-validate", "1.33");
    let (desk, manifest) = (Desk::new(PINECREST), format!("{DEPLOY}/kubernetes/driftwood.yaml"));
    let verdict = desk.shell(&format!("'{}' --strict '{manifest}'", validate.unwrap().display()));
    assert_eq!(verdict.matches("passed for resource").count(), 3, "{verdict}");

    let to_json = "import json, sys, yaml; print(json.dumps(list(yaml.safe_load_all(sys.stdin))))";
    let python = environment.join("bin/python");
    let json = desk.shell(&format!("'{}' -c '{to_json}' < '{manifest}'", python.display()));
    let objects: Json = in_this_folder(&json).parse().unwrap();
    let pod = &objects[2]["spec"]["template"]["spec"];
    let words = |list: &Json| -> Vec<String> { serde_json::from_value(list.clone()).unwrap() };

    make_cluster(&desk);
    desk.shell(
        "tar -czf etc/driftwood-keys/keys.tar.gz -C driftwood-cluster cluster.toml ca.pem edges",
    );
    let unpack = &words(&pod["initContainers"][0]["command"])[2];
    desk.shell(&format!("export DRIFTWOOD_EDGE=0; {unpack} && {unpack}"));

    // Of a pod's writable volumes, only those that it claims outlive it.
    let (edge, claims) = (&pod["containers"][0], &objects[2]["spec"]["volumeClaimTemplates"]);
    let mounts = edge["volumeMounts"].as_array().unwrap().iter();
    let is_claimed = |mount: &Json| {
        claims.as_array().unwrap().iter().any(|it| it["metadata"]["name"] == mount["name"])
    };
    let erased = mounts.filter(|it| it["readOnly"] != true && !is_claimed(it));
    let erased = Vec::from_iter(erased.map(|it| it["mountPath"].as_str().unwrap()));
    assert_outlives_a_reboot(&desk, &words(&edge["args"]).join(" "), &erased);
}

#[test]
fn the_systemd_unit_is_valid_and_its_edge_outlives_a_reboot_while_cut_off() {
    let (desk, unit) = (Desk::new(PINECREST), read("systemd/driftwood@.service"));
    let installed = unit.replace("/usr/local/bin/driftwood", DRIFTWOOD);
    fs::write(desk.path("driftwood@.service"), installed).unwrap();
    assert_eq!(
        desk.shell("systemd-analyze verify ./driftwood@.service 2>&1 | grep driftwood@; true"),
        ""
    );

    make_cluster(&desk);
    desk.shell("cp -r driftwood-cluster var/lib/driftwood/cluster");
    let unit = in_this_folder(&unit).replace("\\\n    ", "").replace("%i", "0");
    let arguments =
        unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/driftwood "));
    assert_outlives_a_reboot(&desk, arguments.unwrap(), &["run"]);
}

/// Starts edge 0 with `arguments` beside its mates, cuts it off, and reboots it, which erases these
/// folders. It must then answer reads, updates and deletes, alone; but not once its data's volume
/// has been restored from a snapshot.
fn assert_outlives_a_reboot(desk: &Desk, arguments: &str, erased: &[&str]) {
    let mate =
        |seat| desk.start(&format!("serve app.sql --cluster driftwood-cluster --edge {seat}"));
    let (mut edge, mates) = (desk.start(arguments), [1, 2].map(mate));
    desk.run("status --wait 60");
    let client = || Client::only_at(&desk.profile(), 0).unwrap();
    let write = |ops| client().write(serde_json::from_value(ops).unwrap(), Durability::Saved);
    let insert = |id| json!({ "op": "insert", "variable": "contracts", "row": { "id": id, "active": true } });
    write(json!([insert(1), insert(2)])).unwrap();

    drop(mates);
    edge.child.kill().unwrap();
    edge.child.wait().unwrap();
    // An edge that is given no folder for its witness keeps it in the last of these.
    desk.shell(&format!("rm -rf {} witnesses", erased.join(" ")));
    desk.shell("cp -a var/lib/driftwood snapshot");
    let edge = desk.start(arguments);
    write(json!([
        { "op": "delete", "variable": "contracts", "key": [1] },
        { "op": "update", "variable": "contracts", "key": [2], "set": { "active": false } },
    ]))
    .unwrap();
    let request = ReadRequest { relation: "contracts".into(), ..ReadRequest::default() };
    assert_eq!(json!(client().read(&request).unwrap().rows), json!([{ "id": 2, "active": false }]));

    drop(edge);
    desk.shell("rm -r var/lib/driftwood && mv snapshot var/lib/driftwood");
    let _edge = desk.start(arguments);
    eventually(|| {
        let answer = desk.feed("read contracts --at 0 --patience 0", "");
        answer.expect_err("it serves the row that was deleted").contains("catching up")
    });
}

/// Has the paths that a machine would use lie under the desk.
fn in_this_folder(text: &str) -> String {
    text.replace("/etc/", "etc/").replace("/var/", "var/").replace("/run/", "run/")
}

fn make_cluster(desk: &Desk) {
    let place = |Addresses { client, peer }| format!("{client},{peer}");
    let places = Vec::from_iter(Addresses::loopback(3).unwrap().into_iter().map(place));
    desk.run(&format!("cluster init {}", places.join(" ")));
    desk.shell(
        "mkdir -p etc/driftwood etc/driftwood-keys var/lib/driftwood; cp app.sql etc/driftwood",
    );
}

struct Prometheus {
    _process: Running,
    url: String,
}

impl Prometheus {
    /// With the shipped settings, but in a hurry.
    fn watching(desk: &Desk) -> Self {
        let profile = desk.profile();
        let targets = Vec::from_iter(profile.edges.iter().map(|it| it.replace("https://", "")));
        for (name, text) in [
            ("prometheus.yml", read("prometheus/prometheus.yml").replace("15s", "1s")),
            ("alerts.yml", read("prometheus/alerts.yml")),
            ("edges.json", json!([{ "targets": targets }]).to_string()),
            ("token", desk.run("token prometheus --role monitor")),
            ("ca.pem", profile.ca),
        ] {
            fs::write(desk.path(name), text).unwrap();
        }
        let address = Addresses::loopback(1).unwrap().remove(0).client;
        let mut command = desk.program("prometheus");
        command.arg("--config.file=prometheus.yml");
        command.args([
            "--storage.tsdb.path=metrics",
            "--log.level=error",
            "--web.listen-address",
            &address,
        ]);
        let prometheus =
            Self { _process: Running::start(command), url: format!("http://{address}") };
        eventually(|| prometheus.query("up").status.success());
        prometheus
    }

    /// The series that `expression` gives, which must be valid.
    #[track_caller]
    fn ask(&self, expression: &str) -> String {
        let output = self.query(expression);
        assert!(output.status.success(), "{expression}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn query(&self, expression: &str) -> std::process::Output {
        Command::new("promtool").args(["query", "instant", &self.url, expression]).output().unwrap()
    }
}

#[test]
fn a_retired_edge_ends_with_the_code_that_the_systemd_unit_does_not_restart() {
    let (desk, unit) = (Desk::new(PINECREST), read("systemd/driftwood@.service"));
    let code = unit.lines().find_map(|it| it.strip_prefix("RestartPreventExitStatus=")).unwrap();
    make_cluster(&desk);
    desk.shell("cp -r driftwood-cluster own");
    let serve =
        |folder, seat| desk.start(&format!("serve app.sql --cluster {folder} --edge {seat}"));
    let (edge, _mates) = (serve("own", 2), [0, 1].map(|seat| serve("driftwood-cluster", seat)));
    desk.run("status --wait 60");
    desk.run("cluster retire 2");
    assert_eq!(edge.ends().code(), code.parse().ok());
    assert_eq!(serve("own", 2).ends().code(), code.parse().ok(), "after a reboot");
}

#[test]
fn an_edge_alone_is_trusted_under_a_name_that_it_is_given_later_and_after_a_rotation() {
    let desk = Desk::new(PINECREST);
    let address = Addresses::loopback(1).unwrap().remove(0).client;
    let serve = format!("serve app.sql --listen {}", address.replace("127.0.0.1", "0.0.0.0"));
    let is_trusted_elsewhere = || {
        let mut profile = Profile::load(&desk.path("driftwood-data/operator.toml")).unwrap();
        profile.edges = vec![format!("https://{}", address.replace("127.0.0.1", "127.0.0.2"))];
        profile.save(&desk.path("elsewhere.toml")).unwrap();
        desk.run("schema");
        desk.feed("schema --profile elsewhere.toml --patience 0", "").is_ok()
    };
    let edge = desk.start(&serve);
    edge.line();
    assert!(!is_trusted_elsewhere());
    drop(edge);
    let edge = desk.start(&format!("{serve} --name edge.example.com,127.0.0.2"));
    edge.line();
    assert!(is_trusted_elsewhere());
    desk.run("rotate certificates --cluster driftwood-data");
    assert!(is_trusted_elsewhere());
}

#[test]
fn a_phone_is_soon_told_that_its_view_is_suspended_and_has_it_again_once_it_fits() {
    let desk = Desk::new(
        "CREATE TABLE a (id BIGINT PRIMARY KEY); CREATE TABLE b (id BIGINT PRIMARY KEY);
         CREATE VIEW few AS SELECT a.id FROM a, b WHERE a.id + b.id = 1;
         GRANT ALL ON a, b TO operator; GRANT SELECT ON few TO phone;",
    );
    let _cluster = desk.up(1);
    // As Notepad saves it.
    let token = format!("\u{feff}{}", desk.run("token phone --role phone"));
    let ca = format!("\u{feff}{}", desk.profile().ca.replace('\n', "\r\n"));
    Profile { token, ca, ..desk.profile() }.save(&desk.path("phone.toml")).unwrap();
    desk.run("device phone init app.sql --profile phone.toml");
    let ids = |count| String::from_iter((0..count).map(|id| format!("{{\"id\":{id}}}\n")));
    desk.feed("import a", &ids(12_000)).unwrap();
    desk.feed("import b", &ids(1_000)).unwrap();
    let complaint = desk.feed("device phone sync --json", "").unwrap_err();
    for part in [r#""suspended":"few""#, r#""attempts":3"#, "a view is suspended"] {
        assert_says(&complaint, part);
    }
    let delete = |id| format!("{}\n", json!({ "op": "delete", "variable": "b", "key": [id] }));
    desk.feed("write bulk", &String::from_iter((2..1_000).map(delete))).unwrap();
    assert_says(&desk.run("device phone sync"), "Safe and current");
}
