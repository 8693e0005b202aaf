//! `driftwood webhook`.

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood_client::{
    Client,
    api::{Webhook, WebhookId},
};
use serde_json::json;

use super::Access;
use crate::{answer::Answer, table::table};

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Post each row of a view to an address, now and whenever one enters it. Prints the signing secret.
    Add {
        /// The view.
        view: String,
        /// The receiver: https, or http on loopback.
        url: String,
    },
    /// List the webhooks. --json has their secrets too.
    List,
    /// Remove a webhook, with the events that wait for it.
    Remove {
        /// Its id, from `list`.
        id: String,
    },
}

pub fn run(Options { action, access }: Options) -> Result<()> {
    // Always the same edge, so that each command sees what the one before it did.
    let mut client = Client::starting_at(&access.administrator()?, 0)?;
    let answer = match action {
        Action::Add { view, url } => add(&mut client, view, url)?,
        Action::List => list(&mut client)?,
        Action::Remove { id } => {
            client.remove_webhook(&WebhookId { id: id.clone() })?;
            Answer::of_change(format!("Webhook {id} is removed."), json!({ "id": id }))
        }
    };
    answer.print(access.json)
}

fn add(client: &mut Client, view: String, url: String) -> Result<Answer> {
    // A command that is run again, perhaps because it was cut short, must not double every event.
    let existing = client.webhooks()?.into_values().find(|it| it.view == view && it.url == url);
    let webhook = existing.unwrap_or_else(|| {
        let secret = format!("whsec_{}", BASE64_STANDARD.encode(rand::random::<[u8; 32]>()));
        Webhook { view, url, secret }
    });
    let WebhookId { id } = client.add_webhook(&webhook)?;
    let Webhook { view, secret, .. } = webhook;
    let text = format!(
        "Webhook {id} posts each row that enters {view}.\nThe receiver checks signatures with {secret}"
    );
    Ok(Answer::of_change(text, json!({ "id": id, "secret": secret })))
}

fn list(client: &mut Client) -> Result<Answer> {
    let webhooks = client.webhooks()?;
    let text = match webhooks.is_empty() {
        true => "There are no webhooks.".into(),
        false => {
            table(["id", "view", "url"], webhooks.iter().map(|(id, it)| [id, &it.view, &it.url]))
        }
    };
    Ok(Answer::new(text, json!({ "webhooks": webhooks })))
}
