//! What goes where in each SDK.

use std::{
    env::consts::{ARCH, OS},
    fs,
    path::Path,
};

use anyhow::{Context, Result};
use uniffi_bindgen::bindings::{GenerateOptions, TargetLanguage, generate};

/// A language that has an SDK.
#[derive(Clone, Copy, Debug)]
pub enum Language {
    /// And C++.
    C,
    /// For Unity.
    CSharp,
    /// For Android and the JVM.
    Kotlin,
    /// With or without asyncio.
    Python,
    /// Generated, and never tested.
    Swift,
}

/// The folder `sdk/`.
pub fn sources() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("this package lies in sdk/")
}

impl Language {
    /// All of them.
    pub const ALL: [Self; 5] = [Self::C, Self::CSharp, Self::Kotlin, Self::Python, Self::Swift];

    /// The name of its folder, under `sdk/` and in a bundle.
    pub fn folder(self) -> &'static str {
        match self {
            Self::C => "c",
            Self::CSharp => "unity",
            Self::Kotlin => "kotlin",
            Self::Python => "python",
            Self::Swift => "swift",
        }
    }

    /// Writes the whole SDK to `out`, around the native `library`.
    pub fn bundle(self, library: &Path, out: &Path) -> Result<()> {
        copy_folder(&sources().join(self.folder()), out)?;
        if let Self::Python = self {
            // It builds the library from the checkout, so pip can use it only there.
            fs::remove_file(out.join("pyproject.toml"))?;
        }
        let (bindings, library_folder) = match self {
            Self::C => (None, ""),
            Self::CSharp => (None, "Plugins"),
            Self::Kotlin => (Some((TargetLanguage::Kotlin, "src/main/kotlin")), "lib"),
            Self::Python => (Some((TargetLanguage::Python, "driftwood")), "driftwood"),
            Self::Swift => (Some((TargetLanguage::Swift, "")), ""),
        };
        if let Some((language, folder)) = bindings {
            write_bindings(language, library, &out.join(folder))?;
        }
        let (folder, name) = (out.join(library_folder), library.file_name().unwrap_or_default());
        fs::create_dir_all(&folder)?;
        let copied = fs::copy(library, folder.join(name));
        copied.map(drop).with_context(|| format!("cannot copy {}", library.display()))
    }
}

/// Writes the npm package to `out`: what `cargo xtask npm` has built in `package`, and Node's `addon`.
pub fn bundle_javascript(package: &Path, addon: &Path, out: &Path) -> Result<()> {
    copy_folder(package, out)?;
    let in_node = |name| match name {
        "macos" => "darwin",
        "windows" => "win32",
        "x86_64" => "x64",
        "aarch64" => "arm64",
        same => same,
    };
    let copy = out.join(format!("dist/driftwood.{}-{}.node", in_node(OS), in_node(ARCH)));
    fs::copy(addon, copy).map(drop).with_context(|| format!("cannot copy {}", addon.display()))
}

/// Writes to `out` the code by which `language` calls the native `library`.
pub fn write_bindings(language: TargetLanguage, library: &Path, out: &Path) -> Result<()> {
    generate(GenerateOptions {
        languages: vec![language],
        source: library.to_path_buf().try_into()?,
        out_dir: out.to_path_buf().try_into()?,
        config_override: Some(sources().join("bundle/uniffi.toml").try_into()?),
        ..GenerateOptions::default()
    })
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}
