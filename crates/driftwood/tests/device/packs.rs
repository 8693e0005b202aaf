//! Large downloads: from a cache or an edge, over links that drop.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use base64::{Engine, prelude::BASE64_STANDARD};
use driftwood::{Config, Device, Error, Retry, Stage, SyncReport, Value, Write};
use driftwood_client::api::Durability;
use driftwood_testkit::{Chunk, Relay};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::cluster::{Cluster, LIMIT, eventually, play};

const SONGS: i64 = 1500;
const AUDIO_BYTES: usize = 1000;
const ALL_BYTES: u64 = SONGS as u64 * AUDIO_BYTES as u64;

fn audio(song: i64, bytes: usize) -> Vec<u8> {
    StdRng::seed_from_u64(song as u64).random_iter().take(bytes).collect()
}

fn insert_songs(cluster: &Cluster, songs: i64, audio_bytes: usize) {
    let insert = |song| {
        let row = json!({"song": song, "audio": BASE64_STANDARD.encode(audio(song, audio_bytes))});
        serde_json::from_value(json!({"op": "insert", "variable": "songs", "row": row})).unwrap()
    };
    cluster.operator().write((0..songs).map(insert).collect(), Durability::Safe).unwrap();
}

/// Gives every running edge all the songs.
fn publish(cluster: &Cluster, edges: usize) {
    insert_songs(cluster, SONGS, AUDIO_BYTES);
    for seat in 0..edges {
        let probe = listener(cluster, &format!("probe-{seat}"), |_| {});
        let has_all = || probe.rows("songs").unwrap().len() == SONGS as usize;
        eventually(|| probe.sync_at(&cluster.url(seat)).is_ok() && has_all());
    }
}

fn with_songs(edges: usize) -> Cluster {
    let cluster = Cluster::running(edges);
    publish(&cluster, edges);
    cluster
}

/// One edge, and the cache that it names, which behaves until the songs are published.
fn with_cache(meddle: impl Fn(&mut Chunk) -> bool + Send + Sync + 'static) -> (Cluster, Relay) {
    let (mut cluster, is_on) = (Cluster::stopped(1), Arc::new(AtomicBool::new(false)));
    let meddles = is_on.clone();
    let cache =
        Relay::meddling(&cluster.url(0), move |chunk| !meddles.load(SeqCst) || meddle(chunk));
    cluster.packs_at = Some(format!("{}/v1/packs", cache.url.replace("https", "http")));
    cluster.start(0);
    publish(&cluster, 1);
    is_on.store(true, SeqCst);
    (cluster, cache)
}

fn listener(cluster: &Cluster, name: &str, adjust: impl FnOnce(&mut Config)) -> Device {
    let mut config = cluster.config(name);
    (config.learns_edges, config.retry.silence) = (false, LIMIT);
    adjust(&mut config);
    let phone = cluster.open(name, config);
    phone.subscribe("songs").unwrap();
    phone
}

fn assert_has_songs(phone: &Device, report: &SyncReport) {
    assert!(report.safe && report.current, "{report:?}");
    let song = |song| vec![Value::Int(song), Value::from(&audio(song, AUDIO_BYTES)[..])];
    let rows = phone.rows("songs").unwrap();
    assert!(rows.iter().map(|row| row.to_vec()).eq((0..SONGS).map(song)));
}

fn download(phone: &Device, url: &str) -> SyncReport {
    phone.unsubscribe("songs").unwrap();
    phone.subscribe("songs").unwrap();
    let report = phone.sync_at(url).unwrap();
    assert_has_songs(phone, &report);
    report
}

/// Some tens of kilobytes of updates.
fn play_many(phone: &Device) -> driftwood::WriteId {
    let mut rng = StdRng::seed_from_u64(0);
    let play = |_| Write::add("plays", rng.random_range(0..3000i64), 1);
    phone.write(&Vec::from_iter((0..20_000).map(play))).unwrap()
}

#[test]
fn a_pack_comes_from_the_cache_without_the_token_and_its_bytes_are_reported() {
    let (cluster, cache) = with_cache(|_| true);
    let (edge, before) = (Relay::to(&cluster.url(0)), cache.plain_requests());
    let phone = listener(&cluster, "a", |config| config.edges = vec![edge.url.clone()]);
    let mut told = 0;
    let report = phone.sync_with_progress(|progress| told = progress.bytes_down).unwrap();
    assert_has_songs(&phone, &report);
    assert_eq!((cache.plain_requests() - before, edge.plain_requests()), (1, 0));
    assert!(told > ALL_BYTES && (told..ALL_BYTES * 11 / 10).contains(&report.bytes_down));
}

#[test]
fn a_cache_may_speak_https_under_a_certificate_that_the_device_does_not_know() {
    let mut cluster = Cluster::stopped(1);
    // The edge's certificate is not for this name.
    let cache = cluster.url(0).replace("127.0.0.1", "[::ffff:127.0.0.1]");
    cluster.packs_at = Some(format!("{cache}/v1/packs"));
    cluster.start(0);
    publish(&cluster, 1);
    let (phone, edge) = (listener(&cluster, "a", |_| {}), Relay::to(&cluster.url(0)));
    download(&phone, &edge.url);
    assert_eq!(edge.plain_requests(), 0);
    assert!(phone.sync_at(&cache).unwrap_err().to_string().contains("certificate"));
}

/// The edge makes up for the cache within the same attempt, and the next download does not ask it.
fn assert_costs_only_time(meddle: impl Fn(&mut Chunk) -> bool + Send + Sync + 'static) {
    let (cluster, cache) = with_cache(meddle);
    let phone = listener(&cluster, "a", |config| config.retry = Retry::default());
    let edge = Relay::to(&cluster.url(0));
    let before = cache.plain_requests();
    download(&phone, &edge.url);
    let asked = cache.plain_requests();
    assert!(asked > before && edge.plain_requests() > 0);
    download(&phone, &edge.url);
    assert_eq!(cache.plain_requests(), asked);
}

#[test]
fn a_cache_that_is_down_costs_only_time() {
    assert_costs_only_time(|chunk| chunk.cut_at(0));
}

#[test]
fn a_cache_that_lacks_the_pack_costs_only_time() {
    assert_costs_only_time(|chunk| {
        chunk.replace("/v1/packs/", "/v1/stale/");
        true
    });
}

#[test]
fn a_cache_that_lies_costs_only_time() {
    assert_costs_only_time(|chunk| {
        chunk.bytes[0] ^= u8::from(chunk.offset > 300_000);
        true
    });
}

#[test]
fn a_cache_that_breaks_off_and_ignores_ranges_costs_only_time() {
    assert_costs_only_time(|chunk| {
        chunk.replace("\nrange:", "\nother:");
        chunk.cut_at(300_000)
    });
}

#[test]
fn a_cache_that_trickles_costs_only_time() {
    assert_costs_only_time(|chunk| {
        sleep(Duration::from_secs((chunk.is_down && chunk.offset > 0).into()));
        true
    });
}

#[test]
fn a_network_that_blocks_or_alters_plain_http_is_left_for_tls() {
    let cluster = with_songs(1);
    let blocks: fn(&mut Chunk) -> bool = |chunk| !chunk.is_plain || chunk.cut_at(0);
    let alters = |chunk: &mut Chunk| {
        chunk.bytes[0] ^= u8::from(chunk.is_plain && chunk.offset > 300_000);
        true
    };
    // A request that goes unanswered on the sync's connection is made once more, on a new one.
    for (name, meddle, requests) in [("a", blocks, 2), ("b", alters, 1)] {
        let (phone, edge) =
            (listener(&cluster, name, |_| {}), Relay::meddling(&cluster.url(0), meddle));
        download(&phone, &edge.url);
        download(&phone, &edge.url);
        assert_eq!(edge.plain_requests(), requests);
    }
}

#[test]
fn a_pack_comes_by_plain_http_on_the_connection_of_its_sync() {
    let cluster = with_songs(1);
    let edge = Relay::to(&cluster.url(0));
    let report = download(&listener(&cluster, "a", |_| {}), &edge.url);
    assert_eq!((edge.counts.connections.load(SeqCst), edge.plain_requests()), (1, 1));
    assert!((ALL_BYTES..ALL_BYTES * 11 / 10).contains(&report.bytes_down));
}

#[test]
fn a_firewall_that_takes_nothing_after_tls_is_tried_once_and_plain_http_is_still_used() {
    let cluster = with_songs(1);
    let resets: fn(&mut Chunk) -> bool = |chunk| !chunk.has_left_tls() || chunk.cut_at(0);
    let swallows = |chunk: &mut Chunk| {
        if chunk.has_left_tls() {
            chunk.bytes.clear();
        }
        true
    };
    for (name, meddle) in [("a", resets), ("b", swallows)] {
        let phone = listener(&cluster, name, |config| config.retry = Retry::default());
        let edge = Relay::meddling(&cluster.url(0), meddle);
        download(&phone, &edge.url);
        download(&phone, &edge.url);
        assert_eq!((edge.counts.connections.load(SeqCst), edge.plain_requests()), (4, 3));
    }
}

#[test]
fn a_pack_that_is_gone_is_asked_for_again() {
    let mut cluster = with_songs(1);
    let (url, phone) = (cluster.url(0), listener(&cluster, "a", |_| {}));
    let mut steps = 0;
    // An edge that restarts between its reply and the GET has lost its packs.
    let report = phone.sync_with_progress(|progress| {
        steps += 1;
        if steps == 2 {
            assert!(progress.bytes_down < ALL_BYTES / 10 && progress.edge == url);
            cluster.stop(0);
            cluster.start(0);
        }
    });
    assert_has_songs(&phone, &report.unwrap());
}

#[test]
fn a_link_that_drops_costs_few_bytes_and_no_second_upload() {
    let cluster = with_songs(1);
    let phone = listener(&cluster, "steady", |_| {});
    play_many(&phone);
    let steady = phone.sync().unwrap();

    // After each 100 KB, which is under a second at 1 Mbit/s, and for the next three connections.
    let refusals = AtomicUsize::new(0);
    let link = Relay::meddling(&cluster.url(0), move |chunk| {
        let is_first = !chunk.is_down && chunk.offset == 0;
        if is_first && refusals.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok() {
            chunk.bytes.clear();
            return false;
        }
        let goes_on = chunk.cut_at(100_000);
        refusals.fetch_add(if goes_on { 0 } else { 3 }, SeqCst);
        goes_on
    });
    let phone = listener(&cluster, "dropping", |config| config.edges = vec![link.url.clone()]);
    play_many(&phone);
    let report = phone.sync().unwrap();
    assert_has_songs(&phone, &report);
    assert!(link.plain_requests() > 15);
    assert!(report.bytes_down < steady.bytes_down * 11 / 10, "{report:?} against {steady:?}");
    assert!(report.bytes_up < steady.bytes_up * 3 / 2, "{report:?} against {steady:?}");
}

#[test]
fn a_receipt_counts_though_the_rest_of_its_reply_is_lost() {
    let cluster = Cluster::running(1);
    // Too little for a pack, but more than one TLS record.
    insert_songs(&cluster, 30, AUDIO_BYTES);
    let link = Relay::meddling(&cluster.url(0), |chunk| chunk.cut_at(25_000));
    let phone = listener(&cluster, "a", |_| {});
    let write = play(&phone, 10);
    assert!(matches!(phone.sync_at(&link.url), Err(Error::Unavailable { .. })));
    assert!(phone.stage(write).unwrap() >= Stage::Safe);
    assert!(phone.rows("songs").unwrap().is_empty());
}

#[test]
fn a_large_download_without_a_pack_ends_on_a_link_that_drops() {
    let cluster = Cluster::running(1);
    // An edge makes no pack of so few edits.
    insert_songs(&cluster, 30, 30_000);
    let link = Relay::meddling(&cluster.url(0), |chunk| chunk.cut_at(250_000));
    let phone = listener(&cluster, "a", |config| config.edges = vec![link.url.clone()]);
    assert!(phone.sync().unwrap().current);
    assert_eq!((phone.rows("songs").unwrap().len(), link.plain_requests()), (30, 0));
}

#[test]
fn a_reply_without_a_pack_is_not_fetched_again_when_it_is_cut() {
    let cluster = Cluster::running(1);
    insert_songs(&cluster, 30, 30_000);
    let steady = listener(&cluster, "steady", |_| {}).sync().unwrap();
    let has_dropped = AtomicBool::new(false);
    let link = Relay::meddling(&cluster.url(0), move |chunk| {
        has_dropped.load(SeqCst) || chunk.cut_at(600_000) || has_dropped.swap(true, SeqCst)
    });
    let phone = listener(&cluster, "dropping", |config| {
        (config.edges, config.retry.patience) = (vec![link.url.clone()], LIMIT);
    });
    let report = phone.sync().unwrap();
    assert_eq!((phone.rows("songs").unwrap().len(), link.plain_requests()), (30, 0));
    let cost = report.bytes_down.saturating_sub(steady.bytes_down);
    assert!(cost <= 128 << 10, "one drop cost {cost} bytes");
}

#[test]
fn what_arrived_of_a_reply_without_a_pack_outlives_a_restart_and_counts_at_another_edge() {
    let cluster = Cluster::running(3);
    insert_songs(&cluster, 30, 30_000);
    let steady = listener(&cluster, "steady", |_| {});
    for seat in 0..3 {
        steady.unsubscribe("songs").and_then(|()| steady.subscribe("songs")).unwrap();
        let has_all = || steady.rows("songs").unwrap().len() == 30;
        eventually(|| steady.sync_at(&cluster.url(seat)).is_ok() && has_all());
    }
    let link = Relay::meddling(&cluster.url(0), |chunk| chunk.cut_at(600_000));
    assert!(listener(&cluster, "a", |_| {}).sync_at(&link.url).is_err());

    let phone = listener(&cluster, "a", |_| {});
    assert!(phone.rows("songs").unwrap().is_empty());
    let report = phone.sync_at(&cluster.url(1)).unwrap();
    assert_eq!(phone.rows("songs").unwrap(), steady.rows("songs").unwrap());
    assert!(report.bytes_down <= 300_000 + (128 << 10), "{report:?}");
}

#[test]
fn the_text_that_a_view_computes_for_one_row_arrives_over_links_that_always_drop_sooner() {
    let cluster = Cluster::running(3);
    let body = String::from_iter((0..100_000).map(|number| format!("{number} ")));
    let row = json!({"id": 1, "head": "Numbers: ", "body": body});
    let insert = serde_json::from_value(json!({"op": "insert", "variable": "pages", "row": row}));
    cluster.operator().write(vec![insert.unwrap()], Durability::Safe).unwrap();
    let text = format!("Numbers: {body}");
    let has_text = |phone: &Device| {
        phone.rows("texts").unwrap().iter().map(|row| row[1].clone()).eq([Value::from(&*text)])
    };
    for seat in 0..3 {
        let probe = cluster.phone(&format!("probe-{seat}"));
        probe.subscribe("texts").unwrap();
        eventually(|| probe.sync_at(&cluster.url(seat)).is_ok() && has_text(&probe));
    }

    let links =
        [0, 1, 2].map(|seat| Relay::meddling(&cluster.url(seat), |it| it.cut_at(128 << 10)));
    let phone = listener(&cluster, "a", |config| {
        config.edges = links.iter().map(|link| link.url.clone()).collect();
        config.retry.patience = Duration::from_secs(5);
    });
    phone.subscribe("texts").unwrap();
    let report = phone.sync().unwrap();
    assert!(has_text(&phone) && report.bytes_down < 2 * text.len() as u64, "{report:?}");
}

/// A link that goes down once a connection has brought `limit` bytes, until the flag is cleared.
fn link_that_fails(url: &str, limit: usize) -> (Relay, Arc<AtomicBool>) {
    let is_down = Arc::new(AtomicBool::new(false));
    let flag = is_down.clone();
    let link = Relay::meddling(url, move |chunk| match is_down.load(SeqCst) {
        true => chunk.cut_at(chunk.offset),
        false => chunk.cut_at(limit) || is_down.swap(true, SeqCst),
    });
    (link, flag)
}

#[test]
fn a_large_value_in_a_pack_arrives_over_a_link_that_always_goes_down_sooner() {
    let cluster = Cluster::running(1);
    insert_songs(&cluster, 200, 100);
    insert_songs(&cluster, 1, 600_000);
    let (link, is_down) = link_that_fails(&cluster.url(0), 200_000);
    let phone = listener(&cluster, "a", |_| {});
    let attempt = |_| {
        is_down.store(false, SeqCst);
        phone.sync_at(&link.url).is_ok()
    };
    assert!((0..8).any(attempt) && link.plain_requests() > 0);
    assert_eq!(phone.rows("songs").unwrap()[0][1], Value::from(&audio(0, 600_000)[..]));
}

#[test]
#[should_panic(expected = "one restart cost")]
fn known_issue_the_start_of_a_large_value_is_fetched_again_after_a_restart() {
    let cluster = Cluster::running(1);
    insert_songs(&cluster, 1, 900_000);
    let link = Relay::meddling(&cluster.url(0), |chunk| chunk.cut_at(600_000));
    assert!(listener(&cluster, "a", |_| {}).sync_at(&link.url).is_err());
    let cost = listener(&cluster, "a", |_| {}).sync().unwrap().bytes_down - 300_000;
    assert!(cost <= 128 << 10, "one restart cost {cost} bytes");
}

#[test]
fn a_download_resumes_after_the_application_restarts_and_at_another_edge() {
    let cluster = with_songs(3);
    let (link, _) = link_that_fails(&cluster.url(0), 1_000_000);
    let phone = listener(&cluster, "a", |_| {});
    assert!(matches!(phone.sync_at(&link.url), Err(Error::Unavailable { .. })));
    assert!(phone.rows("songs").unwrap().is_empty());
    drop(phone);

    let phone = listener(&cluster, "a", |_| {});
    let report = phone.sync_at(&cluster.url(1)).unwrap();
    assert_has_songs(&phone, &report);
    assert!(report.bytes_down < ALL_BYTES / 2, "{report:?}");
}

#[test]
fn patience_runs_out_only_while_a_download_gets_no_further() {
    let cluster = with_songs(1);
    let (link, is_down) = link_that_fails(&cluster.url(0), 600_000);
    // Each attempt that fails has waited for the link for longer than this.
    let phone = listener(&cluster, "a", |config| {
        (config.edges, config.retry.patience) = (vec![link.url.clone()], Duration::from_secs(1));
    });
    assert!(matches!(phone.sync(), Err(Error::Unavailable { .. })));

    let mut attempt = 0;
    let report = phone.sync_with_progress(|progress| {
        if std::mem::replace(&mut attempt, progress.attempt) < progress.attempt {
            is_down.store(false, SeqCst);
        }
    });
    assert!(attempt > 1);
    assert_has_songs(&phone, &report.unwrap());
}

#[test]
fn a_download_that_does_not_fit_gives_way_to_writes() {
    let cluster = with_songs(1);
    let phone = listener(&cluster, "a", |config| config.disk_bytes_max = Some(ALL_BYTES / 2));
    let slow = Relay::meddling(&cluster.url(0), |_| {
        sleep(Duration::from_millis(5));
        true
    });
    assert!(phone.sync_at(&slow.url).is_err());
    let write = play(&phone, 50_000);
    assert!(phone.sync().is_err() && phone.stage(write).unwrap() >= Stage::Safe);
}

#[test]
fn a_large_upload_ends_on_a_link_that_drops() {
    let cluster = Cluster::running(1);
    let link = Relay::meddling(&cluster.url(0), |chunk| chunk.is_down || chunk.offset < 60_000);
    let phone = listener(&cluster, "a", |config| {
        (config.edges, config.retry.patience) = (vec![link.url.clone()], Duration::from_secs(10));
    });
    let mut rng = StdRng::seed_from_u64(0);
    let play = |_| Write::add("plays", rng.random::<i64>(), 1);
    phone.write(&Vec::from_iter((0..20_000).map(play))).unwrap();
    assert!(phone.sync().unwrap().safe);
}

#[test]
fn a_download_goes_on_at_its_edge_when_the_link_is_back() {
    let cluster = with_songs(3);
    let link = Arc::new(Mutex::new((0, Instant::now())));
    let relays = [0, 1, 2].map(|seat| {
        let (link, bytes_down) = (link.clone(), Arc::new(AtomicUsize::new(0)));
        let counted = bytes_down.clone();
        let through_tunnels = move |chunk: &mut Chunk| {
            let (bytes_since_drop, back_at) = &mut *link.lock().unwrap();
            if Instant::now() < *back_at {
                chunk.bytes.clear();
                return false;
            }
            counted.fetch_add(chunk.bytes.len(), SeqCst);
            *bytes_since_drop += chunk.bytes.len() as u64;
            if *bytes_since_drop > ALL_BYTES * 2 / 5 {
                // Longer than a pack is waited for.
                (*bytes_since_drop, *back_at) = (0, Instant::now() + Duration::from_secs(3));
            }
            true
        };
        (Relay::meddling(&cluster.url(seat), through_tunnels), bytes_down)
    });
    let phone = listener(&cluster, "on-a-train", |config| {
        config.edges = relays.iter().map(|(relay, _)| relay.url.clone()).collect();
        config.retry.patience = LIMIT;
    });
    let report = phone.sync().unwrap();
    assert_has_songs(&phone, &report);
    assert_eq!(report.edge, relays[0].0.url);
    assert!(relays[1..].iter().all(|(_, bytes)| bytes.load(SeqCst) < 32 << 10));
}
