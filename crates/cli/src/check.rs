//! `driftwood check`: compiles a SQL file, and says what it declares and what it gives away.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use driftwood::flow::{
    App, Change, Content, Definition, Grant, JoinName, Limits, RelationId, Right,
};
use driftwood_edge::{api::RelationSchema, cluster::OPERATOR_ROLE};
use indicatif::HumanCount;
use serde_json::json;

use crate::{answer::Answer, operator::schema, table::table, text::counted};

/// The options of `driftwood check`.
#[derive(clap::Args)]
pub struct Options {
    /// The application's SQL file.
    #[arg(value_name = "APP.sql")]
    app: PathBuf,
    /// Say instead what changes if it follows this file, or why it may not.
    #[arg(long, value_name = "OLD.sql")]
    from: Option<PathBuf>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let app = load(&options.app)?;
    if let Some(old) = &options.from {
        let (new_name, old_name) = (options.app.display(), old.display());
        let changes =
            app.changes_from(&load(old)?).map_err(|why| why.in_file(new_name.to_string()))?;
        let verdict = format!("{new_name} may follow {old_name}.");
        let text = [vec![changes_text(&changes)], warnings(&app), vec![verdict]].concat();
        let json = json!({ "changes": changes_json(&changes), "warnings": warnings(&app) });
        return Answer::new(text.join("\n\n"), json).print(options.json);
    }
    let relations: Vec<_> =
        app.relations().map(|(id, _)| RelationSchema::new(&app, id, OPERATOR_ROLE)).collect();
    let mut grants = Vec::from_iter(app.grants());
    grants.sort_by_key(|it| (&it.role, app.relations().position(|(id, _)| id == it.relation)));
    let mut sections = vec![
        table(schema::HEADINGS, relations.iter().map(schema::cells)),
        table(["role", "may", "what", "limits"], grants.iter().map(|it| grant_cells(&app, it))),
    ];
    let mut json_relations = Vec::new();
    let mut views = 0;
    for ((id, relation), RelationSchema { name, kind, columns, key_len, .. }) in
        app.relations().zip(relations)
    {
        let mut json =
            json!({ "name": name, "kind": kind, "columns": columns, "key_len": key_len });
        if let Definition::View(_) = &relation.definition {
            sections.push(receipt(&app, id));
            json["holder_receives"] = json!(received(&app, id));
            views += 1;
        }
        json_relations.push(json);
    }
    sections.extend(warnings(&app));
    if !app.roles().contains(OPERATOR_ROLE) {
        sections.push(format!(
            "The role {OPERATOR_ROLE} has no rights, so this command can read and write nothing.\n\
             Add `GRANT ALL ON ... TO {OPERATOR_ROLE};`."
        ));
    }
    let (variables, views) =
        (counted(json_relations.len() - views, "variable"), counted(views, "view"));
    sections.push(format!("{} is valid: {variables} and {views}.", options.app.display()));

    let grants: Vec<_> = grants.iter().map(|grant| grant_json(&app, grant)).collect();
    let fingerprint = format!("{:016x}", app.fingerprint());
    let json = json!({
        "fingerprint": fingerprint,
        "relations": json_relations,
        "grants": grants,
        "warnings": warnings(&app),
    });
    Answer::new(sections.join("\n\n"), json).print(options.json)
}

/// Reads and compiles a SQL file.
pub fn load(path: &Path) -> Result<App> {
    let name = path.display().to_string();
    let sql = fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
    Ok(App::from_sql(&sql).map_err(|mistake| mistake.in_file(name))?)
}

/// What is valid in `app`, but may stop a cluster once its tables grow.
pub fn warnings(app: &App) -> Vec<String> {
    let warning = |JoinName { view, sides: [left, right] }| {
        format!(
            "warning: `{view}` joins {left} and {right} without a key, so it compares every pair \
             of their rows. Add an equality between the two, or write each side of an OR as one \
             side of a UNION."
        )
    };
    app.keyless_joins().into_iter().map(warning).collect()
}

/// The plan of an upgrade, as a table.
pub fn changes_text(changes: &[Change]) -> String {
    match changes {
        [] => "Nothing changes.".into(),
        _ => table(
            ["change", "effect"],
            changes.iter().map(|it| [it.to_string(), it.effect().into()]),
        ),
    }
}

pub fn changes_json(changes: &[Change]) -> serde_json::Value {
    changes.iter().map(|it| json!({ "change": it.to_string(), "effect": it.effect() })).collect()
}

/// What a holder of `view` receives, as a paragraph.
pub fn receipt(app: &App, view: RelationId) -> String {
    let parts = received(app, view).join("\n  - ");
    format!("A holder of {} receives:\n  - {parts}", app[view].name)
}

fn received(app: &App, view: RelationId) -> Vec<String> {
    let describe = |content| match content {
        Content::Rows(columns) => {
            format!("rows of ({}), before any fold or test of a tally", columns.join(", "))
        }
        Content::CoarseLevels(tally) => {
            format!("{} for those rows: rounded down, but exact at the limit", app[tally].name)
        }
        Content::ExactLevels(tally) => format!("{} for those rows, exactly", app[tally].name),
        Content::WholeTally(tally) => format!("all of {}, exactly", app[tally].name),
    };
    app.contents(view).into_iter().map(describe).collect()
}

/// The limits that bind a grant, if any do.
fn limits(app: &App, grant: &Grant) -> Option<Limits> {
    let Right::Write(limits) = grant.right else { return None };
    (limits != Limits::NONE && app[grant.relation].tally_kind().is_some()).then_some(limits)
}

fn verb(grant: &Grant) -> &'static str {
    if grant.right == Right::Read { "read" } else { "write" }
}

fn grant_cells(app: &App, grant: &Grant) -> [String; 4] {
    let limits = limits(app, grant).map(|Limits { amount, keys }| {
        format!("{} over {} in a batch", HumanCount(amount), counted(keys, "key"))
    });
    [
        grant.role.clone(),
        verb(grant).into(),
        app[grant.relation].name.clone(),
        limits.unwrap_or_default(),
    ]
}

fn grant_json(app: &App, grant: &Grant) -> serde_json::Value {
    let (relation, limits) = (&app[grant.relation].name, limits(app, grant));
    json!({ "role": grant.role, "right": verb(grant), "relation": relation, "limits": limits })
}
