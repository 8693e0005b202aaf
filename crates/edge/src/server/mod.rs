//! One running edge: a thread for the core, and a small runtime for the network.

mod edited;
mod error;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod memory;
mod process;
mod repairs;
mod seat;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use axum::http::{HeaderValue, Uri};
use driftwood_flow::App;
use driftwood_protocol::{Charter, EdgeId};
use driftwood_store::{Options, Store, WitnessFlaw};
pub use error::ServeError;
pub use process::serve;
use seat::Seat;
use tokio::{sync::watch, task::spawn_blocking};
use tokio_util::sync::CancellationToken;

use crate::{
    ServeOptions,
    budget::Budget,
    cluster::{Addresses, ClusterFile, ClusterFolder, Standing},
    driver::{Driver, Identity, Inbox},
    http::{self, AdmissionControl, RetrySlots, Service, Surveyor},
    keyring::Keyring,
    links::{self, Directory, Hello, Links, Outbox},
    metrics::Metrics,
    network::Direct,
    packs::Packs,
    public_certificate::PublicCertificate,
    socket::Bursts,
    threads::{NetworkThreads, PacketGap},
    tokens::IssuerKeys,
    webhooks,
};

/// How long open requests get to finish when the edge stops.
const DRAIN_LIMIT: Duration = Duration::from_secs(3);
/// And then its writes, to become safe.
const HAND_ON_LIMIT: Duration = Duration::from_secs(5);
/// The longest that an edge waits for others, once it is asked to stop.
pub const STOP_LIMIT: Duration = DRAIN_LIMIT.saturating_add(HAND_ON_LIMIT);

/// An edge holds in memory whatever it reads often, and mostly only writes to its database.
const CACHE_KIB: u32 = 1024;
const LOG_KIB: u32 = 4000;

/// An edge that runs in this process. Dropping it stops it.
///
/// It brings its own runtime, so start and stop it outside any other.
pub struct Server {
    url: String,
    folder: ClusterFolder,
    service: Arc<Service>,
    clients: tokio::task::JoinHandle<()>,
    /// Taken when it has been joined.
    core: Option<JoinHandle<Result<(), ServeError>>>,
    threads: NetworkThreads,
}

impl Server {
    /// Opens the edge's data and starts serving. It may still have to catch up: see `/ready`.
    pub fn start(options: &ServeOptions) -> Result<Self, ServeError> {
        let app = load_app(&options.app)?;
        let packs_at = options.packs_at.as_deref().map(parse_packs_at).transpose()?;
        let origins = http::allow_origins(&options.allow_origins)?;
        let public_files = options.tls_cert.clone().zip(options.tls_key.clone());
        let public_certificate =
            public_files.map(|(chain, key)| PublicCertificate::load(chain, key)).transpose()?;
        let gap = PacketGap::default();
        let (inbox, events) = Inbox::new();
        let threads = NetworkThreads::start(options.network_threads, gap.clone(), inbox.ticks())?;
        let runtime = threads.links();
        let entered = runtime.enter();
        let Seat { folder, data, url, clients, peers } = Seat::take(options)?;
        let (file, seat) = (folder.file(), EdgeId(options.edge));
        if let Err(error) = app.check_as_new(None) {
            // A cluster that already runs such a file goes on, even where a disk has been lost,
            // and may grow.
            let has_data = fs::read_dir(&data)
                .is_ok_and(|mut files| files.any(|it| it.is_ok_and(|it| it.path().is_file())));
            let error = ServeError::Sql(options.app.clone(), error.into());
            if !has_data
                && folder.standing(seat.0) == Standing::First
                && file.ledgers.version() == 0
            {
                return Err(error);
            }
            tracing::warn!(%error, "a new cluster would refuse this file");
        }
        let (publisher, charter) = watch::channel(Arc::new(file.charter_of(seat)));
        let keyring = Arc::new(Keyring::load(&folder, seat, charter.clone())?);
        let metrics = Metrics::new();
        let packs = Arc::new(Packs::new(data.clone(), metrics.clone()));
        let network = options.network.clone().unwrap_or_else(|| Arc::new(Direct));
        let stopping = CancellationToken::new();
        let links = Arc::new(Links {
            hello: Hello::new(seat, file),
            directory: Directory::new(seat, charter.clone(), stopping.clone()),
            network: network.clone(),
            keyring: keyring.clone(),
            metrics: metrics.clone(),
            calls: Default::default(),
        });
        let service = Arc::new(Service {
            cluster: file.id,
            seat,
            charter: charter.clone(),
            revision: http::Revision::default(),
            inbox,
            links: links.clone(),
            webhooks: webhooks::Hooks::new(&data),
            keyring: keyring.clone(),
            issuer_keys: Arc::new(IssuerKeys::load(&data)),
            admission_control: AdmissionControl::default(),
            buffers: Budget::new(http::BUFFERS_BYTES),
            uploads: http::Uploads::default(),
            batch_pieces: Default::default(),
            query_turn: Default::default(),
            write_room: http::WriteRoom::default(),
            bursts: Bursts::default(),
            retry_slots: RetrySlots::new(Instant::now()),
            snapshots: http::Snapshots::of(data.clone()),
            streams: http::Streams::default(),
            surveyor: Surveyor::new(seat, keyring.clone()),
            network,
            packs: packs.clone(),
            packs_at,
            origins,
            serves_local_pages: options.local_pages,
            public_certificate,
            metrics,
            build: options.build.unwrap_or(env!("CARGO_PKG_VERSION")),
            file_digest: app.digest(),
            started: Instant::now(),
            // Many JSON readers hold only 53 bits.
            run: rand::random_range(..1 << 53),
            was_asked_to_stop: false.into(),
            stopping,
        });

        let tenure = file.tenure(seat);
        let (store, foundings_path) = open_store(&data, file, options)?;
        let (awaiting_rules, rules_awaited) = tokio::sync::oneshot::channel();
        let identity = Identity {
            app: app.clone(),
            folder: folder.clone(),
            keyring,
            charter: publisher,
            seat,
            tenure,
            foundings_path,
            awaiting_rules: Some(awaiting_rules),
        };
        let outbox = Outbox::new(links.clone(), runtime.handle().clone());
        let driver =
            Driver::open(identity, store, events, outbox, gap, packs, service.metrics.clone())?;
        // Only now, so that a folder which is refused is left as it was.
        if options.cluster.is_none() {
            folder.save_lone_address()?;
            seat::redirect_operator(&folder, &url)?;
        }
        // However the core ends, even by a panic, the rest of the edge stops with it.
        let stop_with_core = service.stopping.clone().drop_guard();
        let core = thread::Builder::new().name("core".into()).spawn(move || {
            let _stop = stop_with_core;
            driver.run()
        })?;

        let applied = if options.cluster.is_some() {
            edited::warn_unless_in_force(&service, &app, &options.app);
            Ok(())
        } else {
            runtime.block_on(edited::apply(&service, &folder, &app, &options.app))
        };
        let listen = |()| {
            let _entered = threads.acceptor().enter();
            seat::listen(clients)
        };
        let clients = match applied.and_then(listen) {
            Ok(listener) => listener,
            Err(error) => {
                service.inbox.stop();
                return core.join().unwrap_or(Err(ServeError::Panicked)).and(Err(error));
            }
        };
        runtime.spawn(service.issuer_keys.clone().keep_current(charter.clone()));
        runtime.spawn(webhooks::supervise(service.clone()));
        if let Some(certificate) = service.public_certificate.clone() {
            runtime.spawn(certificate.keep_current());
        }
        if let Some(listener) = peers {
            runtime.spawn(links::accept_links(listener, service.clone()));
            runtime.spawn(links::fetch_seal_keys(links.clone(), charter.clone()));
            runtime.spawn(repairs::log_repairs(service.clone()));
            runtime.spawn(keep_file_current(folder.clone(), charter));
        }
        let accepting = http::accept_clients(clients, service.clone(), &threads);
        let clients = threads.acceptor().spawn(async move {
            // Connections queue meanwhile, so that no token or write is judged by outdated rules.
            _ = rules_awaited.await;
            accepting.await
        });
        tracing::info!(edge = seat.0, url, data = %data.display(), "serving");
        drop(entered);
        Ok(Self { url, folder, service, clients, core: Some(core), threads })
    }

    /// The base of the edge's HTTP API.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The folder of the edge's cluster, which for an edge alone has all the keys.
    pub fn folder(&self) -> &ClusterFolder {
        &self.folder
    }

    /// Lets open requests finish, then stops. The error is what ended the core, if it ended early.
    pub fn stop(mut self) -> Result<(), ServeError> {
        self.finish()
    }

    fn finish(&mut self) -> Result<(), ServeError> {
        let Some(core) = self.core.take() else { return Ok(()) };
        self.service.stopping.cancel();
        let drained = async { tokio::time::timeout(DRAIN_LIMIT, &mut self.clients).await };
        if self.threads.links().block_on(drained).is_err() {
            tracing::warn!("stopping with requests still open");
        }
        let handed_on = async { tokio::time::timeout(HAND_ON_LIMIT, hand_on(&self.service)).await };
        if self.threads.links().block_on(handed_on).is_err() {
            tracing::warn!("stopping with writes that no other edge has; keep this edge's disk");
        }
        self.service.inbox.stop();
        core.join().unwrap_or(Err(ServeError::Panicked))?;
        let directory = &self.service.links.directory;
        match directory.was_replaced() {
            true => Err(ServeError::Replaced(self.service.seat.0)),
            false if directory.was_outlived() => Err(ServeError::Outlived),
            false => Ok(()),
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(error) = self.finish() {
            tracing::error!(%error, "the edge had failed");
        }
    }
}

/// Waits until every write is on another edge's disk too.
async fn hand_on(service: &Service) {
    while service.status().await.is_ok_and(|it| it.unsafe_batches + it.unsafe_edits > 0) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// So that an edge that loses its disk still knows whom to catch up with, and to believe.
async fn keep_file_current(folder: ClusterFolder, mut charters: watch::Receiver<Arc<Charter>>) {
    let mut known = Arc::new(folder.file().charter());
    while charters.changed().await.is_ok() {
        let (charter, mut folder) = (charters.borrow_and_update().clone(), folder.clone());
        let before = std::mem::replace(&mut known, charter.clone());
        if (&before.layout, &before.roster, before.restoration)
            != (&charter.layout, &charter.roster, charter.restoration)
            || before.restores.undone != charter.restores.undone
            || (&before.keys, &before.secrets, &before.issuers, &before.endorsements)
                != (&charter.keys, &charter.secrets, &charter.issuers, &charter.endorsements)
        {
            tracing::info!(
                layout = charter.layout.version(),
                "the cluster's edges or keys have changed"
            );
            if let Ok(Err(error)) = spawn_blocking(move || folder.record(&charter)).await {
                tracing::warn!(%error, "cannot update cluster.toml; give this edge a current one");
            }
        }
    }
}

fn load_app(path: &Path) -> Result<Arc<App>, ServeError> {
    let app = App::from_sql(&driftwood_api::files::read_sql(path)?);
    app.map(Arc::new).map_err(|error| ServeError::Sql(path.to_owned(), Box::new(error)))
}

fn parse_packs_at(url: &str) -> Result<HeaderValue, ServeError> {
    let is_valid = url.parse::<Uri>().is_ok_and(|uri| {
        matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none()
    });
    let value = url.trim_end_matches('/').parse().ok().filter(|_| is_valid);
    value.ok_or_else(|| ServeError::PacksAt(url.to_owned()))
}

/// Also says where the edge lists the foundings that it has used.
fn open_store(
    data: &Path,
    file: &ClusterFile,
    options: &ServeOptions,
) -> Result<(Store, PathBuf), ServeError> {
    let witness = options.witness.clone().map(|witness_folder| Options { witness_folder });
    let (witness, cluster, edge) = (witness.unwrap_or_default(), file.id, options.edge);
    let foundings_path = witness.witness_folder.join(format!("edge-{cluster}-{edge}.foundings"));
    let seat = driftwood_store::Seat { cluster, edge, tenure: file.tenure(EdgeId(edge)) };
    let mut store = Store::open_for(Some(seat), data, witness)?;
    // A cluster on one machine is for trying things, and its edges reboot together.
    let is_local = file.edges.iter().all(Addresses::is_loopback);
    let has_peers = file.ledgers.edges().nth(1).is_some();
    match store.witness_flaw().filter(|_| !is_local) {
        Some(WitnessFlaw::InMemory) if has_peers && !options.allows_witness_in_memory => {
            return Err(ServeError::WitnessInMemory);
        }
        Some(flaw) => {
            tracing::warn!("{flaw}; give --witness a second volume, which is never backed up")
        }
        None => {}
    }
    store.limit_cache(CACHE_KIB)?;
    store.limit_log(LOG_KIB)?;
    if let Some(megabytes) = options.max_data_mb {
        store.limit_size(megabytes.saturating_mul(1 << 20))?;
    }
    Ok((store, foundings_path))
}
