//! Checks that every link between the repository's Markdown files leads to a file, and to a heading in it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::shell::root;

/// The files under `folder` with this `extension`.
pub fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let is_made =
        |path: &Path| ["target", "node_modules", ".git"].iter().any(|it| path.ends_with(it));
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let below = |path: PathBuf| match path.is_dir() {
        true => files(&path, extension),
        false => Vec::from_iter(path.extension().is_some_and(|it| it == extension).then_some(path)),
    };
    paths.filter(|path| !is_made(path)).flat_map(below).collect()
}

/// The anchor of each heading, as GitHub makes it.
pub fn anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), None::<String>);
    for event in Parser::new(text) {
        match (event, &mut heading) {
            (Event::Start(Tag::Heading { .. }), _) => heading = Some(String::new()),
            (Event::Text(words) | Event::Code(words), Some(heading)) => {
                let is_kept = |letter: &char| letter.is_alphanumeric() || "-_".contains(*letter);
                heading.extend(words.to_lowercase().replace(' ', "-").chars().filter(is_kept));
            }
            (Event::End(TagEnd::Heading(_)), _) => anchors.extend(heading.take()),
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let to = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    // The journal is kept as it was written, so it may name a heading that has gone since.
    if anchor.is_empty() || from.starts_with(root().join("journal")) {
        return to.exists();
    }
    fs::read_to_string(to).is_ok_and(|text| anchors(&text).iter().any(|it| it == anchor))
}

#[test]
fn every_link_in_the_documents_leads_somewhere() {
    let mut broken = Vec::new();
    for document in files(root(), "md") {
        let text = fs::read_to_string(&document).unwrap();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains(':')
                && !leads_somewhere(&document, &dest_url)
            {
                broken.push(format!("{}: {dest_url}", document.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}
