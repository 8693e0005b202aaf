//! `driftwood console`: a link to the web console, already signed in.

use anyhow::Result;
use serde_json::json;

use super::Connection;
use crate::answer::Answer;

pub fn run(connection: &Connection) -> Result<()> {
    let mut client = connection.client()?;
    // Any edge that answers will do, even one that is catching up.
    client.schema()?;
    let profile = connection.access.profile()?;
    let edge = profile.edges[client.seat()].trim_end_matches('/');
    let url = format!("{edge}/console/#token={}", profile.token);
    let text = format!(
        "{url}\n\n\
         The link holds your token, so do not pass it on. Your browser will warn of an unknown\n\
         certificate until it trusts the cluster's authority, which is ca.pem in the cluster's folder."
    );
    Answer::new(text, json!({ "url": url })).print(connection.access.json)
}
