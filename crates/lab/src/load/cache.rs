//! A stock nginx in front of the edges, with the configuration that `deploy/nginx/` ships.
//!
//! Invariant: it does not outlive the run. Dropping the [`Cache`] ends it, and the kernel tells it
//! to end if the tool dies first.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

use super::{cluster::Usage, run::Run};

const PROGRAM: &str = "/usr/sbin/nginx";
const CONFIGURATION: &str = include_str!("../../../../deploy/nginx/nginx.conf");
const START_MAX: Duration = Duration::from_secs(60);

/// A running cache.
pub struct Cache(Child);

/// What an edge gives as `--packs-at`, for a cache at `address`.
pub fn url(address: &str, edge: usize) -> String {
    format!("http://{address}/edges/{edge}")
}

impl Cache {
    /// Installs nginx if it is missing, and chooses an address for it.
    pub fn prepare() -> anyhow::Result<String> {
        if !Path::new(PROGRAM).exists() {
            driftwood_packages::install("nginx")?;
        }
        Ok(driftwood_edge::cluster::Addresses::loopback(1)?.remove(0).client)
    }

    /// Starts it empty, on the tool's cores, and waits until it listens.
    ///
    /// Call it on the main thread: the kernel signals nginx when the thread that started it ends.
    pub async fn start(run: &Run, address: &str) -> anyhow::Result<Self> {
        let prefix = run.scratch.disk("cache");
        fs::create_dir(&prefix)?;
        fs::write(prefix.join("nginx.conf"), CONFIGURATION)?;
        let mut site = format!("listen {address} backlog=4096;\n");
        for (edge, addresses) in run.cluster.folder().file().edges.iter().enumerate() {
            let origin = format!("http://{}/v1/packs/", addresses.client);
            site += &format!("location /edges/{edge}/ {{ proxy_pass {origin}; }}\n");
        }
        fs::write(prefix.join("edges.conf"), site)?;

        // Under root its workers would run as `nobody`, who cannot enter the run's folder.
        let user = if rustix::process::geteuid().is_root() { "user root;" } else { "" };
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig=TERM", PROGRAM, "-c", "nginx.conf", "-p"]).arg(&prefix);
        command.args(["-g", &format!("daemon off; {user}")]).stdin(Stdio::null());
        // In a group of its own, Ctrl-C reaches only the tool, which then cleans up in order.
        let mut cache = Self(command.process_group(0).spawn().context("cannot start nginx")?);
        let listening = async {
            while tokio::net::TcpStream::connect(address).await.is_err() {
                cache.check_alive()?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(START_MAX, listening).await.context("nginx does not listen")??;
        Ok(cache)
    }

    /// The user and system time of all its processes so far. Fails if it has stopped.
    pub fn cpu_s(&mut self) -> anyhow::Result<f64> {
        self.check_alive()?;
        Ok(Usage::family_cpu_s(self.0.id()))
    }

    fn check_alive(&mut self) -> anyhow::Result<()> {
        match self.0.try_wait()? {
            Some(status) => anyhow::bail!("nginx stopped by itself ({status}); its log is above"),
            None => Ok(()),
        }
    }
}

impl Drop for Cache {
    /// On SIGTERM it ends its workers, and waits for them.
    fn drop(&mut self) {
        if self.check_alive().is_ok() {
            // Either fails only if it has just ended.
            _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            _ = self.0.wait();
        }
    }
}
