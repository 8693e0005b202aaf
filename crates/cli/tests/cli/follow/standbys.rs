//! Following a primary whose commits wait for a synchronous standby.

use std::thread;

use rustix::process::Signal;

use super::{faults::Finally, *};
use crate::harness::{eventually, signal};

impl Site {
    #[track_caller]
    fn await_row(&self, query: &str) {
        eventually(|| !self.postgres.client().query(query, &[]).unwrap().is_empty());
    }

    fn set_standbys(&self, names: &str) {
        self.postgres.run(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
        self.postgres.run("SELECT pg_reload_conf()");
        self.await_row(&format!(
            "SELECT WHERE current_setting('synchronous_standby_names') = '{names}'"
        ));
        // Commits go by the checkpointer's reading of the setting.
        self.postgres.run("CHECKPOINT");
    }

    /// Opens a transaction, and gives a query that has a row while somebody waits for it.
    fn begin(&self) -> (postgres::Client, String) {
        let mut client = self.postgres.client();
        client.batch_execute("BEGIN").unwrap();
        let id: String = client.query_one("SELECT pg_current_xact_id()::text", &[]).unwrap().get(0);
        (client, format!("SELECT FROM pg_locks WHERE transactionid = '{id}' AND NOT granted"))
    }
}

#[test]
fn a_commit_that_is_logged_before_the_stream_starts_and_shows_only_later_is_followed() {
    let site = Site::of_items();
    // A new slot waits twice for the open transactions, and not for those that begin after that.
    let (first, is_awaited) = site.begin();
    let follower = site.desk.start(&site.command());
    site.await_row(&is_awaited);
    let (second, is_awaited) = site.begin();
    drop(first);
    site.await_row(&is_awaited);

    site.set_standbys("absent");
    let mut writer = site.postgres.client();
    let process: i32 = writer.query_one("SELECT pg_backend_pid()", &[]).unwrap().get(0);
    let insert = thread::spawn(move || writer.batch_execute("INSERT INTO items VALUES (7)"));
    site.await_row(&format!(
        "SELECT FROM pg_stat_activity WHERE pid = {process} AND wait_event = 'SyncRep'"
    ));
    signal(process.cast_unsigned(), Signal::STOP);
    let resume = Finally(|| signal(process.cast_unsigned(), Signal::CONT));
    site.postgres.run("ALTER SYSTEM RESET synchronous_standby_names");
    site.postgres.run("SELECT pg_reload_conf()");
    drop(second);
    assert_eq!(next(&follower, "following")["written"], 0);
    drop(resume);
    insert.join().unwrap().unwrap();
    site.change_items("");
}

#[test]
fn the_slot_moves_on_though_the_stream_has_no_position_by_which_it_could_be_a_standby() {
    let site = Site::of_items();
    let _follower = site.follow();
    let now = site.postgres.client().query_one("SELECT pg_current_wal_lsn()::text", &[]).unwrap();
    site.await_row(&format!(
        "SELECT FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
         WHERE confirmed_flush_lsn > '{}' AND flush_lsn IS NULL",
        now.get::<_, &str>(0)
    ));
}
