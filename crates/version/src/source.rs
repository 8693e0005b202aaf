//! Which commit a tree of sources is. The build script runs this.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

/// What the command and the SDKs are built from. A change elsewhere does not make a build dirty.
const INPUTS: [&str; 5] = [".cargo", "Cargo.lock", "Cargo.toml", "crates", "sdk"];

/// `git archive` writes the commit's hash into this file: see `.gitattributes`.
const ARCHIVED_COMMIT: &str = "crates/version/archived-commit";

const HASH_DIGITS: usize = 12;

/// Names the commit of the checkout or unpacked archive at `root`.
pub fn describe(root: &Path) -> String {
    let archived = || fs::read_to_string(root.join(ARCHIVED_COMMIT)).ok();
    let hash = git(root, &["rev-parse", "HEAD"]).or_else(archived).unwrap_or_default();
    let is_hash = |text: &&str| text.bytes().all(|it| it.is_ascii_hexdigit());
    let Some(hash) = hash.get(..HASH_DIGITS).filter(is_hash) else {
        return "commit unknown".to_owned();
    };
    let changes = git(root, &[&["status", "--porcelain", "--"], &INPUTS[..]].concat());
    let is_dirty = changes.is_some_and(|it| !it.is_empty());
    format!("commit {hash}{}", if is_dirty { "-dirty" } else { "" })
}

/// The files and folders, one of which changes whenever [`describe`] does.
pub fn watched(root: &Path) -> Vec<PathBuf> {
    let branch = git(root, &["symbolic-ref", "HEAD"]);
    let names = ["HEAD", "logs/HEAD", "reftable"].into_iter().chain(branch.as_deref());
    let in_git = names.filter_map(|name| git(root, &["rev-parse", "--git-path", name]));
    let paths = in_git.chain(INPUTS.map(String::from)).map(|path| root.join(path));
    // Cargo takes a missing file for one that has always just changed.
    paths.filter(|path| path.exists()).collect()
}

fn git(root: &Path, arguments: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    // Naming the folder keeps git from finding another repository around an unpacked archive.
    git.current_dir(root).args(["--git-dir=.git", "--no-optional-locks"]).args(arguments);
    let output = git.output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    const COMMIT: &str =
        "git -c user.name=a -c user.email=a@example.com commit -qm a --allow-empty";

    fn shell(folder: &Path, script: &str) -> String {
        let mut shell = Command::new("sh");
        shell.env("GIT_CONFIG_GLOBAL", "/dev/null").env("PACKAGE", env!("CARGO_MANIFEST_DIR"));
        let output = shell.current_dir(folder).args(["-ec", script]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// A repository with one commit, and how that should be described.
    fn repository() -> (TempDir, String) {
        let folder = tempfile::tempdir().unwrap();
        let script = format!(
            "git init -q; mkdir -p crates/version; cp \"$PACKAGE/../../.gitattributes\" .
             echo '$Format:%H$' > {ARCHIVED_COMMIT}
             git add .; {COMMIT}; git rev-parse HEAD"
        );
        let name = format!("commit {}", &shell(folder.path(), &script)[..HASH_DIGITS]);
        (folder, name)
    }

    #[test]
    fn a_checkout_is_dirty_only_once_a_source_differs_from_its_commit() {
        let (folder, name) = repository();
        shell(folder.path(), "touch notes.md");
        assert_eq!(describe(folder.path()), name);
        shell(folder.path(), "touch crates/new.rs");
        assert_eq!(describe(folder.path()), format!("{name}-dirty"));
    }

    #[test]
    fn an_archive_names_its_own_commit_and_a_bare_copy_none_even_inside_a_repository() {
        let (folder, name) = repository();
        let unpack = "mkdir archive copy; git archive HEAD | tar -xC archive; cp -r crates copy";
        shell(folder.path(), &format!("{unpack}; {COMMIT}"));
        assert_eq!(describe(&folder.path().join("archive")), name);
        assert_eq!(describe(&folder.path().join("copy")), "commit unknown");
    }

    #[test]
    fn a_commit_changes_a_watched_file_in_a_worktree_whose_branch_is_packed() {
        let (folder, _) = repository();
        shell(folder.path(), "git worktree add -q tree; git pack-refs --all");
        let tree = folder.path().join("tree");
        let paths = watched(&tree);
        let read = || Vec::from_iter(paths.iter().map(|path| fs::read(path).ok()));
        let before = read();
        shell(&tree, COMMIT);
        assert_ne!(read(), before);
    }
}
