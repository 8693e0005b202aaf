//! `driftwood-lab attach`: a workload played from many machines, against a cluster that is running.
//!
//! The machines never talk to each other. Each draws the whole plan from the seed, plays its
//! `share`, and records what happened. Afterwards `check` replays all their `history` files through
//! the model that `load` uses. `docs/reference/lab.md` says what is checked.

mod check;
mod end;
pub mod history;
mod journal;
mod machine;
mod observe;
mod play;
mod prepare;
mod share;

use std::path::PathBuf;

use self::{
    journal::Journal,
    machine::{Machine, Settings},
};

/// The syncs a second that one thread is given, which is about a third of what it can do. A thread
/// that is not needed only wakes to look for work, and takes the edges' CPU.
const SYNCS_PER_THREAD: usize = 200;

/// The steps of `driftwood-lab attach`, in order.
#[derive(Debug, clap::Subcommand)]
pub enum Step {
    /// On every machine: loads the catalog, and installs this machine's phones.
    Install(prepare::Options),
    /// On every machine, once all have installed: makes the edits that the phones miss.
    Age(Folder),
    /// On every machine: plays its share, and leaves DIR/history and DIR/tables. After a crash,
    /// run it again.
    Play(play::Options),
    /// Writes DIR/history as far as it goes now, as before destroying a machine.
    Pack(Folder),
    /// Anywhere: merges the machines' histories, and checks them.
    Check(check::Options),
    /// Runs one real phone.
    #[command(hide = true)]
    Phone,
}

/// The folder of one machine.
#[derive(Debug, clap::Args)]
pub struct Folder {
    /// Where this machine keeps its record and its phones. It must be on a real disk.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

/// Takes one step.
pub fn run(step: &Step) -> anyhow::Result<()> {
    match step {
        Step::Install(options) => block_on(1, prepare::install(options)),
        Step::Age(Folder { dir }) => {
            block_on(1, async { prepare::age(&Machine::open(dir)?).await })
        }
        Step::Play(options) => {
            let peak_syncs = Settings::load(&options.folder.dir)?.peak_syncs;
            block_on(peak_syncs.div_ceil(SYNCS_PER_THREAD), play::play(options))
        }
        Step::Pack(Folder { dir }) => Journal::pack(dir),
        Step::Check(options) => check::check(options),
        Step::Phone => super::phone::serve_process(),
    }
}

fn block_on(threads: usize, step: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    super::raise_file_limit()?;
    let threads = threads.clamp(1, std::thread::available_parallelism()?.get());
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(step)
}
