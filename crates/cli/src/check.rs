//! `driftwood check`: compiles a SQL file, and says what it declares and what it gives away.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use driftwood::flow::{
    App, Change, Content, Definition, Grant, JoinName, Limits, Policy, Relation, RelationId, Right,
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
        let old = load(old)?;
        let changes = app.check_as_new(Some(&old)).and_then(|()| app.changes_from(&old));
        let changes = changes.map_err(|why| why.in_file(new_name.to_string()))?;
        let warnings = warnings(&app, &changes);
        let verdict = format!("{new_name} may follow {old_name}.");
        let text = [vec![changes_text(&changes)], warnings.clone(), vec![verdict]].concat();
        let json = json!({ "changes": changes_json(&changes), "warnings": warnings });
        return Answer::new(text.join("\n\n"), json).print(options.json);
    }
    app.check_as_new(None).map_err(|why| why.in_file(options.app.display().to_string()))?;
    let relations: Vec<_> =
        app.relations().map(|(id, _)| RelationSchema::new(&app, id, OPERATOR_ROLE)).collect();
    let mut grants = Vec::from_iter(app.grants());
    grants.sort_by_key(|it| (&it.role, app.relations().position(|(id, _)| id == it.relation)));
    let mut sections = vec![
        table(schema::HEADINGS, relations.iter().map(schema::cells)),
        table(["role", "may", "what", "limits"], grants.iter().map(|it| grant_cells(&app, it))),
    ];
    sections.extend(policies(&app, |_| true));
    sections.extend(kinds_of_roles(&app));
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
    sections.extend(warnings(&app, &[]));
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
        "policies": Vec::from_iter(app.policies().iter().map(|policy| policy_json(&app, policy))),
        "warnings": warnings(&app, &[]),
    });
    Answer::new(sections.join("\n\n"), json).print(options.json)
}

/// Reads and compiles a SQL file.
pub fn load(path: &Path) -> Result<App> {
    let name = path.display().to_string();
    let sql = driftwood_text::read_verbatim(path).with_context(|| format!("cannot read {name}"))?;
    Ok(App::from_sql(&sql).map_err(|mistake| mistake.in_file(name))?)
}

/// What is valid in `app` and in its `changes`, but may not do what its author expects.
pub fn warnings(app: &App, changes: &[Change]) -> Vec<String> {
    let keyless = app.keyless_joins().into_iter().map(|JoinName { view, sides: [left, right] }| {
        format!(
            "`{view}` joins {left} and {right} without a key, so it compares every pair of their \
             rows. Add an equality between the two, or write each side of an OR as one side of a UNION."
        )
    });
    let mixed = app.roles().into_iter().filter_map(|role| {
        let is_for_servers = |&(id, it): &(_, &Relation)| {
            matches!(it.definition, Definition::Table(_)) && !it.is_device_table() && app.may_write(role, id).is_some()
        };
        let table = &app.relations().find(is_for_servers)?.1.name;
        let sign = sign_of_devices(app, role)?;
        Some(format!(
            "`{role}` {sign} like a role of devices, but may write a table, and so is a role of \
             servers. A device cannot write `{table}` unless it is declared WITH (writers = 'devices')."
        ))
    });
    let unmatched = app.relations().filter_map(|(view, relation)| {
        let names = Vec::from_iter(app.unmatched(view).into_iter().map(|(_, name)| name));
        (!names.is_empty() && app.is_for_devices(view)).then(|| {
            let (view, names) = (&relation.name, names.join(" and "));
            format!("devices that hold `{view}` are sent rows of {names} that are not in the view.")
        })
    });
    let unsliced = app.relations().filter_map(|(view, relation)| {
        let names = app.unsliced_inputs(view).join(" and ");
        (!names.is_empty() && app.is_for_devices(view)).then(|| {
            format!(
                "`{}` is sliced, but no claim chooses among the rows of {names} in one part of it, so \
                 every device that holds it is sent all of that part.",
                relation.name
            )
        })
    });
    let roles = app.roles().into_iter().filter(|role| !app.may_write_tables(role));
    let pairs =
        roles.flat_map(|role| app.relations().map(move |(view, it)| (role, view, &it.name)));
    let late = pairs.filter(|&(role, view, _)| {
        app.may_read(role, view)
            && app.reads_rows_of(role, view)
            && app.inputs_for_own_rows(role, view).is_none()
    });
    let late = late.map(|(role, _, view)| {
        format!(
            "`{view}` reads more than a device of `{role}` is sent, so it shows that device's own rows only after a sync."
        )
    });
    let all = keyless
        .chain(mixed)
        .chain(unmatched)
        .chain(unsliced)
        .chain(late)
        .chain(changes.iter().flat_map(Change::cautions));
    all.map(|text| format!("warning: {text}")).collect()
}

/// What suggests that `role` is meant for devices, if anything does.
fn sign_of_devices(app: &App, role: &str) -> Option<&'static str> {
    let is_operator = role == OPERATOR_ROLE;
    app.grants().iter().filter(|it| it.role == role).find_map(|grant| {
        let (id, is_write) = (grant.relation, grant.right != Right::Read);
        match limits(app, grant) {
            Some(limits) if limits != Limits::DEFAULT => Some("has limits"),
            _ if is_operator => None,
            _ if is_write && app[id].is_device_table() => Some("writes rows"),
            Some(_) => Some("has limits"),
            _ if app.reads_claims(id) => Some("reads a slice"),
            _ if app.policies().iter().any(|it| it.role == role) => Some("has a policy"),
            _ => (is_write && !app.may_read(role, id)).then_some("writes what it may not read"),
        }
    })
}

/// Which roles are taken to be of devices and which of servers, if there are any.
fn kinds_of_roles(app: &App) -> Option<String> {
    let (servers, devices) = app.roles().into_iter().partition(|role| app.may_write_tables(role));
    let line = |(kind, roles): (&str, Vec<&str>)| {
        (!roles.is_empty()).then(|| format!("Roles of {kind}: {}.", roles.join(", ")))
    };
    let kinds = [("devices, which write no table", devices), ("servers", servers)];
    Some(Vec::from_iter(kinds.into_iter().filter_map(line)).join("\n")).filter(|it| !it.is_empty())
}

/// The policies on the `chosen` variables as a table, if there are any.
pub fn policies(app: &App, chosen: impl Fn(RelationId) -> bool) -> Option<String> {
    let cells = |policy: &Policy| {
        let kind = if policy.is_restrictive { " (restrictive)" } else { "" };
        let (role, relation) = (policy.role.clone(), app[policy.relation].name.clone());
        let verb = if policy.is_for_reads { "read" } else { "write" };
        [
            format!("{}{kind}", policy.name),
            role,
            format!("{verb} {relation}"),
            app.condition_of(policy),
        ]
    };
    let rows = Vec::from_iter(app.policies().iter().filter(|it| chosen(it.relation)).map(cells));
    (!rows.is_empty()).then(|| table(["policy", "lets", "do", "where"], rows))
}

fn policy_json(app: &App, policy: &Policy) -> serde_json::Value {
    json!({
        "name": policy.name,
        "role": policy.role,
        "relation": app[policy.relation].name,
        "right": if policy.is_for_reads { "read" } else { "write" },
        "restrictive": policy.is_restrictive,
        "check": app.condition_of(policy),
    })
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
    if let Definition::View(plan) = &app[view].definition
        && app.reads_local_table(view)
    {
        let shared = plan.variables().into_iter().filter(|&it| !app[it].is_local());
        let each = shared.map(|it| format!("all that its role may read of {}", app[it].name));
        return each.chain(["none of its rows, which it works out itself".into()]).collect();
    }
    let joins = match &app[view].definition {
        _ if app.unmatched(view).is_empty() => "",
        Definition::View(plan) if plan.has_top_or_left_join() => {
            ", any LIMIT, or any test for a match"
        }
        _ => ", or any join with one",
    };
    let describe = |content| match content {
        Content::Rows(columns) => {
            format!("rows of ({}), before any fold or test of a tally{joins}", columns.join(", "))
        }
        Content::SlicedRows(columns, condition) => format!(
            "rows of ({}), before any fold or test of a tally{joins}, but only its slice: where {condition}",
            columns.join(", ")
        ),
        Content::CoarseLevels(tally) => {
            format!("{} for those rows: rounded down, but exact at the limit", app[tally].name)
        }
        Content::ExactLevels(tally) => format!("{} for those rows, exactly", app[tally].name),
        Content::Leaders(tally, which) => format!("of {}, only {which}, exactly", app[tally].name),
        Content::MoreForOldGames => {
            "every key, and exact counts, at an edge where an application of c662031f asks for it"
                .into()
        }
        Content::WholeTally(tally) => format!("all of {}, exactly", app[tally].name),
        Content::FilteredTally(tally, condition) => {
            format!("{} where {condition}, exactly", app[tally].name)
        }
    };
    app.contents(view).into_iter().map(describe).collect()
}

/// The limits that bind a grant, if any do.
fn limits(app: &App, grant: &Grant) -> Option<Limits> {
    let Right::Write(limits) = grant.right else { return None };
    (limits != Limits::NONE && !app[grant.relation].is_view()).then_some(limits)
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
