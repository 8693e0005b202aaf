//! A real PostgreSQL server, with a folder and a port of its own.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use driftwood_edge::cluster::{Addresses, ClusterFolder};
use driftwood_packages::postgres::{INITDB_OPTIONS, USER, programs};
use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::eventually;

/// It asks for a password, offers TLS, and allows logical replication. It ends when it is dropped,
/// or when the thread that last started it does.
pub struct Postgres {
    server: Option<Child>,
    address: String,
    keys: ClusterFolder,
    root: TempDir,
}

impl Postgres {
    /// The superuser's password, which no output may show.
    pub const PASSWORD: &str = "elephant-secret";

    /// A new, empty server that is ready for connections.
    pub fn start() -> Self {
        // Not in `TMPDIR`, which the server's user may not be let into.
        let root = tempfile::tempdir_in("/tmp").unwrap();
        // An edge's address and certificate suit a database as well.
        let addresses = Addresses::loopback(1).unwrap();
        let address = addresses[0].client.clone();
        let keys = ClusterFolder::create(&root.path().join("keys"), addresses).unwrap();
        let mut postgres = Self { server: None, address, keys, root };
        postgres.create_files();
        postgres.restart();
        postgres
    }

    /// The superuser's URL, with the password and no options.
    pub fn url(&self) -> String {
        format!("postgres://{USER}:{}@{}/postgres", Self::PASSWORD, self.address)
    }

    /// The authority that signed the server's certificate.
    pub fn ca_path(&self) -> PathBuf {
        self.keys.ca_path()
    }

    /// A new connection as the superuser.
    pub fn client(&self) -> Client {
        Client::connect(&self.url(), NoTls).unwrap()
    }

    /// Runs statements as one transaction, on a connection of their own.
    #[track_caller]
    pub fn run(&self, statements: &str) {
        self.client().batch_execute(statements).unwrap();
    }

    /// Crashes the server: every process ends at once, and writes nothing more.
    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            // SIGKILL would leave the server's children running, each in a session of its own.
            _ = kill_process(Pid::from_child(&server), Signal::QUIT);
            _ = server.wait();
        }
    }

    /// Crashes the server if it runs, starts it on the same port, and waits for its recovery.
    pub fn restart(&mut self) {
        self.kill();
        let log_path = self.root.path().join("server.log");
        let mut command = self.command("postgres");
        command.args(["-D", "data"]).stderr(File::create(&log_path).unwrap());
        let url = self.url();
        let server = self.server.insert(command.spawn().unwrap());
        eventually(|| {
            let has_ended = server.try_wait().unwrap().is_some();
            assert!(!has_ended, "{}", fs::read_to_string(&log_path).unwrap());
            Client::connect(&url, NoTls).is_ok()
        });
    }

    fn create_files(&self) {
        let root = self.root.path();
        fs::write(root.join("password"), Self::PASSWORD).unwrap();
        if geteuid().is_root() {
            succeed(Command::new("chown").args(["--recursive", USER]).arg(root));
        }
        let login = ["--auth-host=scram-sha-256", "--pwfile=password"];
        succeed(self.command("initdb").arg("data").args(INITDB_OPTIONS).args(login));
        let (host, port) = self.address.split_once(':').unwrap();
        let settings = format!(
            "listen_addresses = '{host}'\nport = {port}\nunix_socket_directories = ''\n\
             wal_level = logical\nshared_buffers = 32MB\ndynamic_shared_memory_type = mmap\n\
             ssl = on\nssl_cert_file = '{}'\nssl_key_file = '{}'\n",
            self.keys.certificate_path(0).display(),
            self.keys.key_path(0).display(),
        );
        fs::write(root.join("data/postgresql.conf"), settings).unwrap();
    }

    /// PostgreSQL refuses to run as root.
    fn command(&self, program: &str) -> Command {
        let mut command = Command::new("setpriv");
        command.arg("--pdeathsig=QUIT");
        if geteuid().is_root() {
            command.args(["--reuid", USER, "--regid", USER, "--clear-groups"]);
        }
        command.arg(programs().unwrap().join(program));
        command.current_dir(self.root.path()).stdin(Stdio::null());
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}

fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}
