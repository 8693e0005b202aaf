//! Three edges on loopback, with TLS, tokens and disks, and the backend that issues the tokens.

use std::{fs, ops::Deref, path::Path};

use driftwood_client::{
    Client,
    api::{Durability, ReadRequest},
};
use driftwood_flow::App;
use driftwood_testkit::{Edges, until};
use serde_json::Value as Json;

pub const EDGES: usize = 3;

/// Pinecrest's application, and a variable for each type and operation that it does not use.
const SQL: &str =
    concat!(include_str!("../../examples/pinecrest/app.sql"), include_str!("kinds.sql"));

pub struct Cluster(Edges);

impl Deref for Cluster {
    type Target = Edges;

    fn deref(&self) -> &Edges {
        &self.0
    }
}

impl Cluster {
    pub fn start() -> Self {
        Self::running(SQL)
    }

    /// A token's claim `half` selects the ads with even ids, or those with odd.
    pub fn with_sliced_ads() -> Self {
        Self::running(&SQL.replace("c.cap;", "c.cap AND c.id % 2 = auth.jwt()->>'half';"))
    }

    fn running(sql: &str) -> Self {
        let mut edges = Edges::stopped(sql, EDGES as u16);
        for seat in 0..EDGES as u16 {
            let mut options = edges.options(seat);
            options.local_pages = true;
            edges.start_with(&options);
        }
        fs::write(edges.path("ca.pem"), edges.operator_profile().ca).unwrap();
        Self(edges)
    }

    /// Where games run: it has `app.sql` and `ca.pem`.
    pub fn home(&self) -> &Path {
        self.root.path()
    }

    /// Makes these operations of the HTTP API.
    pub fn write(&self, operations: Vec<Json>) {
        let operations = serde_json::from_value(operations.into()).unwrap();
        Client::new(&self.operator_profile()).unwrap().write(operations, Durability::Safe).unwrap();
    }

    /// Applies the SQL file with `more` at its end. The games keep theirs.
    pub fn apply(&self, more: &str) {
        let mut client = Client::new(&self.folder.administrator().unwrap()).unwrap();
        let (mut charter, app) = (client.charter().unwrap(), App::from_sql(&[SQL, more].concat()));
        let (versions, app) = (&charter.versions, app.unwrap().into());
        charter.versions = versions.propose(app, &versions.current().unwrap()).unwrap().versions;
        client.amend(&charter).unwrap();
        for seat in 0..EDGES {
            let mut client = Client::only_at(&self.operator_profile(), seat).unwrap();
            until(|| client.charter().unwrap().versions == charter.versions, |&has_it| has_it);
        }
    }

    /// Waits until every edge has exactly these rows.
    pub fn expect_rows(&self, relation: &str, expected: &[Json]) {
        for seat in 0..EDGES {
            let mut client = Client::only_at(&self.operator_profile(), seat).unwrap();
            let request = ReadRequest { relation: relation.into(), ..ReadRequest::default() };
            let read = || -> Vec<Json> {
                let pages = client.pages(request.clone());
                pages.flat_map(|page| page.unwrap().rows).map(Json::from).collect()
            };
            until(read, |rows| rows == expected);
        }
    }
}
