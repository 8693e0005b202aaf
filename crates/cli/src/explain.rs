//! `driftwood explain`: a view's graph, and which part of it runs on devices.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use driftwood::flow::{App, Definition, Outline, RelationId};
use driftwood_edge::api::Graph;
use serde_json::json;

use crate::{answer::Answer, check};

/// The options of `driftwood explain`.
#[derive(clap::Args)]
pub struct Options {
    /// The application's SQL file.
    #[arg(value_name = "APP.sql")]
    app: PathBuf,
    /// The view [default: every view].
    view: Option<String>,
    /// Print the graph for Graphviz, as in `| dot -Tsvg > graph.svg`.
    #[arg(long, conflicts_with = "json")]
    dot: bool,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<()> {
    let app = check::load(&options.app)?;
    let views = chosen_views(&app, options.view.as_deref())?;
    let graph_of = |views: &[RelationId]| Graph::new(&app, &Outline::of(&app, views.to_vec()));
    let describe = |&view: &RelationId| {
        let graph = graph_of(&[view]);
        let tree = tree(&graph, graph.nodes.len() - 1).join("\n");
        let policies = check::policies(&app, |it| app.variables_of(view).contains(&it));
        let sections = [tree, check::receipt(&app, view)].into_iter().chain(policies);
        Vec::from_iter(sections).join("\n\n")
    };
    let text = match options.dot {
        true => dot(&graph_of(&views)),
        false => views.iter().map(describe).collect::<Vec<_>>().join("\n\n"),
    };
    Answer::new(text, json!(graph_of(&views))).print(options.json)
}

fn chosen_views(app: &App, name: Option<&str>) -> Result<Vec<RelationId>> {
    let views = app.relations().filter(|(_, it)| matches!(it.definition, Definition::View(_)));
    let (views, names): (Vec<_>, Vec<_>) = views.map(|(id, it)| (id, it.name.as_str())).unzip();
    ensure!(!views.is_empty(), "the file has no views");
    let Some(name) = name else { return Ok(views) };
    let place = names.iter().position(|known| *known == name);
    let place = place.with_context(|| format!("there is no view {name}; try {}", names.join(", ")));
    Ok(vec![views[place?]])
}

fn tree(graph: &Graph, place: usize) -> Vec<String> {
    let node = &graph.nodes[place];
    let note = if node.runs_on_holder { "    (also on devices)" } else { "" };
    let mut lines = vec![format!("{}{note}", node.label)];
    for (index, &input) in node.inputs.iter().enumerate() {
        let is_last = index + 1 == node.inputs.len();
        let (branch, trunk) = if is_last { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        let margins = std::iter::once(branch).chain(std::iter::repeat(trunk));
        lines.extend(margins.zip(tree(graph, input)).map(|(margin, it)| format!("{margin}{it}")));
    }
    lines
}

/// Relations are boxes. Operators are ovals, dashed if devices run them too.
fn dot(graph: &Graph) -> String {
    let mut lines = vec!["digraph {".to_owned(), "  rankdir=LR".into()];
    for (place, node) in graph.nodes.iter().enumerate() {
        let shape = if node.kind.is_some() { "box" } else { "oval" };
        let style = if node.runs_on_holder { "dashed" } else { "solid" };
        lines.push(format!("  {place} [label={} shape={shape} style={style}]", json!(node.label)));
        lines.extend(node.inputs.iter().map(|input| format!("  {input} -> {place}")));
    }
    lines.join("\n") + "\n}"
}
