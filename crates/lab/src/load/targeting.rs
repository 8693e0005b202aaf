//! What a workload's `[targeting]` adds to Pinecrest: the targets, and a view that slices the ads by game.
//!
//! The operator still follows the whole view `ads`, so caps and removals are timed as in any run.

use driftwood_flow::Claims;
use serde_json::{Value as Json, json};

use super::cluster::APP_SQL;
use crate::workload::{CampaignId, PhoneId, Plan};

/// The view that phones hold in place of `ads`.
pub const VIEW: &str = "game_ads";

/// The application that `plan` is played against.
pub fn app_sql(plan: &Plan) -> String {
    let Some(targeting) = plan.targeting() else { return APP_SQL.into() };
    let (targets, condition) = match targeting.has_table() {
        true => (
            "); CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign)",
            "c.id IN (SELECT campaign FROM targets WHERE game = auth.jwt()->>'game')",
        ),
        false => {
            (", games TEXT NOT NULL", "auth.jwt()->>'game' = ANY(string_to_array(c.games, ','))")
        }
    };
    let view = format!(
        "CREATE VIEW {VIEW} AS SELECT c.id, c.payload FROM campaigns c
         JOIN contracts k ON k.id = c.contract LEFT JOIN impressions i ON i.campaign = c.id
         WHERE k.active AND i.count < c.cap AND {condition};
         GRANT SELECT ON {VIEW} TO phone;"
    );
    let sql = APP_SQL.replace("BYTEA NOT NULL", &format!("BYTEA NOT NULL{targets}"));
    let grant = if targeting.has_table() { "GRANT ALL ON targets TO operator;" } else { "" };
    sql.replace("GRANT SELECT ON ads TO phone;", &view) + grant
}

/// The claims of a phone's token.
pub fn claims(plan: &Plan, phone: PhoneId) -> Claims {
    let claims = Claims::new(&format!("phone-{phone}"));
    match plan.targeting() {
        Some(targeting) => claims.with("game", targeting.game_of(phone).to_string()),
        None => claims,
    }
}

/// A campaign's column `games`, if it has one.
pub fn games_column(plan: &Plan, campaign: CampaignId) -> Option<String> {
    let games = plan.targeting().filter(|it| !it.has_table())?.games_of(campaign);
    Some(Vec::from_iter(games.iter().map(ToString::to_string)).join(","))
}

/// The operations that fill the table of targets, if there is one, for every campaign that will exist.
pub fn inserts(plan: &Plan) -> impl Iterator<Item = Json> {
    let campaigns = 0..plan.campaign_count() as CampaignId;
    campaigns.flat_map(move |campaign| {
        let table = plan.targeting().filter(|it| it.has_table());
        table.into_iter().flat_map(move |it| it.games_of(campaign)).map(move |game| {
            let row = json!({ "game": game.to_string(), "campaign": campaign });
            json!({ "op": "insert", "variable": "targets", "row": row })
        })
    })
}
