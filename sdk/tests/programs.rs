//! Building each language's example and player from its SDK. `cargo xtask test` installs the tools.

use std::{
    env::{
        self,
        consts::{DLL_PREFIX, DLL_SUFFIX},
    },
    fs,
    path::Path,
    process::Command,
};

use driftwood_sdk_bundle::{Language, sources};
use driftwood_testkit::PATIENCE;
use tempfile::TempDir;

/// An SDK in a folder, with the command lines of its two programs. `$SDK` stands for the folder.
pub struct Programs {
    folder: TempDir,
    example: String,
    player: String,
    /// It runs in a browser, so it has no folder, and shares its device with whoever opens that too.
    pub is_page: bool,
}

/// The SDK, around the library that cargo has built beside this test.
pub fn bundle(language: Language) -> TempDir {
    let name = format!("{DLL_PREFIX}driftwood_sdk{DLL_SUFFIX}");
    let folder = tempfile::tempdir().unwrap();
    language.bundle(&env::current_exe().unwrap().with_file_name(name), folder.path()).unwrap();
    folder
}

impl Programs {
    pub fn c() -> Self {
        let build = "for it in example player; do \
            cc -Wall -Wextra -Werror $it.c -L. -ldriftwood_sdk -Wl,-rpath,$SDK -o $it || exit; done";
        Self::build(Language::C, "player.c", build, ["$SDK/example", "$SDK/player"])
    }

    pub fn c_sharp() -> Self {
        let build = "mcs -warnaserror -target:library -out:Plugins/Driftwood.dll Runtime/*.cs && \
            mcs -warnaserror -r:Plugins/Driftwood.dll -out:Plugins/Example.exe Samples~/Example.cs && \
            mcs -warnaserror -r:Plugins/Driftwood.dll -out:Plugins/Player.exe Player.cs";
        let run = ["mono $SDK/Plugins/Example.exe", "mono $SDK/Plugins/Player.exe"];
        Self::build(Language::CSharp, "Player.cs", build, run)
    }

    pub fn kotlin() -> Self {
        let build = "mv Example.kt Player.kt src/main/kotlin && MAVEN_OPTS=-XX:TieredStopAtLevel=1 \
            mvn --batch-mode --quiet kotlin:compile dependency:copy-dependencies";
        let java = "java -Djna.library.path=$SDK/lib \
            -cp $SDK/target/classes:$SDK/target/dependency/*";
        let run = [&*format!("{java} ExampleKt"), &format!("{java} PlayerKt")];
        Self::build(Language::Kotlin, "Player.kt", build, run)
    }

    pub fn python() -> Self {
        let run = ["python3 $SDK/example.py", "python3 $SDK/player.py"];
        Self::build(Language::Python, "player.py", "true", run)
    }

    /// The programs of a JavaScript `project`, in Node or in the browser of this name.
    pub fn javascript(project: TempDir, platform: &str) -> Self {
        let is_page = platform != "node";
        let player = format!("node $SDK/app/out/player.js {platform}");
        let example =
            if is_page { format!("{player}-example") } else { "node $SDK/app/example.js".into() };
        Self { folder: project, example, player, is_page }
    }

    pub fn example(&self, home: &Path) -> Command {
        self.shell(&format!("exec timeout {} {} \"$@\"", PATIENCE.as_secs(), self.example), home)
    }

    pub fn player(&self, home: &Path) -> Command {
        self.shell(&format!("exec {} \"$@\"", self.player), home)
    }

    fn build(language: Language, source: &str, script: &str, run: [&str; 2]) -> Self {
        let (folder, [example, player]) = (bundle(language), run.map(String::from));
        fs::copy(sources().join("tests/players").join(source), folder.path().join(source)).unwrap();
        let programs = Self { folder, example, player, is_page: false };
        output_of(&mut programs.shell(script, programs.folder.path()));
        programs
    }

    fn shell(&self, script: &str, folder: &Path) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh"]).env("SDK", self.folder.path()).current_dir(folder);
        // Cargo points this at its own folders, where an older library may lie.
        command.env_remove("LD_LIBRARY_PATH");
        command
    }
}

/// What `command` prints. It must succeed.
pub fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [said, complaint] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?} failed:\n{said}\n{complaint}");
    said.into()
}
