//! `driftwood serve`: an edge as a whole process, with its logs and its signals.

use std::{
    io::{self, IsTerminal, Write},
    sync::atomic::Ordering::Relaxed,
    thread,
};

use driftwood_protocol::Stage;
use tracing_subscriber::{
    Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt,
};

use crate::{ServeError, ServeOptions, Server, cluster::OPERATOR_ROLE, signals};

/// For 4,096 clients, at most 1,536 packs and as many that readers linger on, and the links.
const FILES_NEEDED: u64 = 8192;

/// Runs an edge until SIGTERM or SIGINT, or until it fails.
///
/// Logs go to standard error. `DRIFTWOOD_LOG` filters them, as `warn` or `info,driftwood_edge=debug`.
pub fn serve(options: &ServeOptions) -> Result<(), ServeError> {
    start_logs(options.log_json);
    match rlimit::increase_nofile_limit(1 << 16) {
        Ok(FILES_NEEDED..) => {}
        Ok(limit) => tracing::warn!(limit, "raise the hard limit on open files to {FILES_NEEDED}"),
        Err(error) => tracing::warn!(%error, "cannot raise the limit on open files"),
    }
    let server = Server::start(options)?;
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    super::memory::tend(server.service.inbox.ticks().clone())?;
    let stopping = server.service.stopping.clone();
    if options.exit_with_parent {
        let stop = stopping.clone().drop_guard();
        thread::Builder::new().name("parent".into()).spawn(move || {
            let _stop = stop;
            io::copy(&mut io::stdin(), &mut io::sink())
        })?;
    }
    let signalled = stopping.child_token();
    let signal = signalled.clone();
    signals::on(signals::STOP, move |_| signal.cancel())?;
    if options.cluster.is_none() {
        // An edge serves on whether or not anyone reads its output.
        drop(io::stdout().write_all(how_to_connect(&server).as_bytes()));
    }
    server.threads.links().block_on(signalled.cancelled());
    tracing::info!("stopping");
    let was_asked = server.service.was_asked_to_stop.load(Relaxed);
    // `cluster retire` ends by asking the edge to stop, and then it must stay stopped.
    let has_retired =
        server.service.charter.borrow().layout.stage(server.service.seat) == Some(Stage::Retired);
    server.stop()?;
    match (was_asked, has_retired) {
        (true, true) => Err(ServeError::Replaced(options.edge)),
        (true, false) => Err(ServeError::AskedToStop),
        (false, _) => Ok(()),
    }
}

fn start_logs(as_json: bool) {
    let filter = std::env::var("DRIFTWOOD_LOG").ok().and_then(|text| text.parse().ok());
    let filter = filter.unwrap_or_else(|| Targets::new().with_default(tracing::Level::INFO));
    let lines = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let lines = if as_json {
        lines.json().boxed()
    } else {
        lines.with_target(false).with_ansi(io::stderr().is_terminal()).boxed()
    };
    // A program that embeds the edge may have set up its own.
    drop(tracing_subscriber::registry().with(lines).with(filter).try_init());
}

fn how_to_connect(server: &Server) -> String {
    let (url, ca, profile) =
        (server.url(), server.folder.ca_path(), server.folder.operator_profile_path());
    let (ca, profile) = (ca.display(), profile.display());
    let mut text = format!(
        "Driftwood is serving at {url}\n\n\
         The operator's profile, with the URL, the CA and a token, is {profile}\n\
         To try it:\n\n  \
         TOKEN=$(awk -F'\"' '/^token/ {{print $2}}' '{profile}')\n  \
         curl --cacert '{ca}' -H \"Authorization: Bearer $TOKEN\" {url}/v1/schema\n\n"
    );
    if !server.service.version().app.roles().contains(OPERATOR_ROLE) {
        text += &format!(
            "That token has no rights yet: add `GRANT ALL ON ... TO {OPERATOR_ROLE};` to the SQL file.\n\n"
        );
    }
    text
}
