//! `driftwood read`. It holds one page at a time, however many rows it prints.

use anyhow::Result;
use driftwood_client::api::{Page, ReadRequest, RelationSchema};
use indicatif::HumanCount;
use serde_json::json;

use super::{
    Connection,
    rows::{parse_key, rows_table},
    schema,
};
use crate::{answer::Answer, claims::ReaderOptions, text::counted};

/// About a screenful.
const PAGE_ROWS: u32 = 20;
const ALL_PAGE_ROWS: u32 = 10_000;

#[derive(clap::Args)]
pub struct Options {
    /// The variable or view.
    name: String,
    /// Only this key, with commas between its columns. Its first columns will do.
    #[arg(allow_negative_numbers = true)]
    key: Option<String>,
    /// Only rows that match each word: a test such as `cap>=100`, or part of any column.
    #[arg(long, value_name = "WORDS")]
    search: Option<String>,
    /// The most rows to print.
    #[arg(long, value_name = "ROWS", default_value_t = PAGE_ROWS)]
    limit: u32,
    /// Go on from where an earlier page ended.
    #[arg(long, value_name = "NEXT", allow_hyphen_values = true)]
    after: Option<String>,
    /// Print every row. With --json, one a line.
    #[arg(long, conflicts_with = "limit")]
    all: bool,
    /// Answer even from an edge that is catching up.
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    reader: ReaderOptions,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(
    Options { name, key, search, limit, after, all, stale, reader, connection }: Options,
) -> Result<()> {
    let (mut client, as_json) = (connection.client()?, connection.access.json);
    let relation = schema::find(&mut client, &name)?;
    let key = parse_key(&relation, key.as_deref())?;
    let limit = Some(if all { ALL_PAGE_ROWS } else { limit });
    let claims = reader.to_json()?;
    reader.warn_of_unread_claims(&relation);
    if claims.is_none() {
        schema::note_own_slice(&relation);
    }
    let request =
        ReadRequest { relation: name, key, search, after, limit, token: None, stale, claims };
    if !all {
        // A search may pass over many rows before it finds one.
        let is_passed_over = |page: &Page| page.rows.is_empty() && page.next.is_some();
        let page = client.pages(request).find(|page| !page.as_ref().is_ok_and(is_passed_over));
        let page = page.expect("the last page has no next")?;
        warn_unless_current(&page);
        return Answer::new(page_text(&relation, &page), json!(page)).print(as_json);
    }
    for page in client.pages(request) {
        let rows = page.inspect(warn_unless_current)?.rows;
        if as_json {
            rows.into_iter().try_for_each(|row| Answer::new("", row.into()).print_item(true))?;
        } else {
            Answer::new(rows_table(&relation, &rows), json!(null)).print_item(false)?;
        }
    }
    Ok(())
}

/// Says once that the edge cannot vouch for what is printed.
pub(super) fn warn_unless_current(page: &Page) {
    static WARNING: std::sync::Once = std::sync::Once::new();
    if !page.current && !page.stale {
        WARNING.call_once(|| {
            eprintln!("warning: these rows may not be current, since the edge is behind")
        });
    }
}

fn page_text(relation: &RelationSchema, page: &Page) -> String {
    let total = counted(page.total, "row");
    let mut text = match page.rows.len() as u64 {
        0 if page.total == 0 => format!("{} is empty.", relation.name),
        0 => format!("No such row. {} has {total}.", relation.name),
        shown => format!("{}\n{} of {total}.", rows_table(relation, &page.rows), HumanCount(shown)),
    };
    if let Some(next) = &page.next {
        text += &format!(" For more, add --after {next} or --all.");
    }
    if page.stale {
        text += "\nThis edge is catching up, so these rows may be out of date.";
    }
    text
}
