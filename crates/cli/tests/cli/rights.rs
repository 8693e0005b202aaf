//! Every route of the OpenAPI document against every role. A new route fails until it is listed here.

use serde_json::Value as Json;

use crate::harness::{Desk, PINECREST};

const ROLES: [&str; 5] = ["undeclared", "phone", "monitor", "operator", "administrator"];

/// Who may use a route. `None` if the SQL file's grants decide.
fn roles_of(method: &str, path: &str) -> Option<&'static [&'static str]> {
    Some(match (method, path) {
        (
            "post",
            "/v1/charter"
            | "/v1/credentials"
            | "/v1/ledgers/seal"
            | "/v1/stop"
            | "/v1/stop-waiting"
            | "/v1/confirm-date"
            | "/v1/backup/holdings",
        )
        | ("get", "/v1/backup")
        | (_, "/v1/export" | "/v1/export/rows" | "/v1/webhooks" | "/v1/webhooks/remove") => {
            &["administrator"]
        }
        (_, "/v1/charter" | "/v1/cluster" | "/v1/graph" | "/v1/ledgers/doubts" | "/v1/status") => {
            &["operator", "administrator"]
        }
        (_, "/metrics") => &["monitor", "operator", "administrator"],
        (_, "/health" | "/ready" | "/v1/openapi.json" | "/v1/edges" | "/v1/whoami") => &ROLES,
        (_, "/v1/schema" | "/v1/digests" | "/v1/why" | "/v1/device/sync" | "/v1/threshold")
        | (_, "/v1/read" | "/v1/read-token" | "/v1/write" | "/v1/write/prepare")
        | (_, "/v1/packs/{id}" | "/v1/query")
        | (_, "/v1/write/commit" | "/v1/relations/{name}" | "/v1/relations/{name}/changes") => {
            return None;
        }
        _ => panic!("say who may {method} {path}"),
    })
}

#[test]
fn each_route_that_runs_the_cluster_admits_its_roles_and_no_other() {
    let desk = Desk::new(PINECREST);
    let _cluster = desk.up(1);
    let url = desk.profile().edges.remove(0);
    // Each subject is named after the highest role, which must count for nothing.
    let tokens = ROLES.map(|role| desk.run(&format!("token administrator --role {role} --force")));
    let document: Json = include_str!("../../../../docs/openapi.json").parse().unwrap();
    let mut paths = Vec::from_iter(document["paths"].as_object().unwrap());
    paths.sort_by_key(|(path, _)| *path == "/v1/stop");

    for (path, methods) in paths {
        for method in methods.as_object().unwrap().keys() {
            let Some(allowed) = roles_of(method, path) else { continue };
            let body = if method == "post" { "-d {}" } else { "" };
            for (role, token) in ROLES.iter().zip(&tokens) {
                let status = desk.shell(&format!(
                    "curl -sS -o /dev/null -w '%{{http_code}}' --cacert driftwood-cluster/ca.pem \
                     -H 'Authorization: Bearer {}' {body} {url}{path}",
                    token.trim()
                ));
                let is_refused = status == "403";
                assert_eq!(
                    is_refused,
                    !allowed.contains(role),
                    "{role}: {method} {path}: {status}"
                );
            }
        }
    }
}
