//! Opening, writing and reading.

use std::{ffi::c_char, mem::MaybeUninit};

use super::{
    arguments::{given, list, put, text, texts},
    result::{DriftwoodResult, call},
    rows::{DriftwoodRows, DriftwoodValue, values},
};
use crate::{Device, NamedValue, Operation, Options, Status, Write, error::Result};

/// What a device is told when it opens. Strings are UTF-8, here as everywhere, and are copied.
#[repr(C)]
pub struct DriftwoodOptions {
    /// Where the device keeps its data. Backups may reach it.
    pub folder: *const c_char,
    /// Where it keeps its witness. No backup may reach this: see docs/building/sdk.md.
    pub witness_folder: *const c_char,
    /// The text of the application's SQL file.
    pub sql: *const c_char,
    /// The edges' URLs, the nearest first.
    pub edges: *const *const c_char,
    /// How many there are.
    pub edge_count: usize,
    /// The certificate of the cluster's CA, in PEM. No other is trusted.
    pub ca_pem: *const c_char,
    /// The device's token. An expired one is good for everything but syncing.
    pub token: *const c_char,
    /// How often to sync unasked, and less often while offline. Zero is never.
    pub sync_interval_ms: u32,
    /// For how long one sync tries edge after edge. Zero tries only one; 30,000 suits most games.
    pub patience_ms: u32,
    /// Writes and downloads fail rather than grow the database beyond this. Zero is no limit.
    pub disk_bytes_max: u64,
    /// An HTTP proxy for every connection: `http://HOST:PORT` or `http://USER:PASSWORD@HOST:PORT`. Null is none.
    pub proxy: *const c_char,
    /// The role, if the token is an outside issuer's and names none, and the SQL file has several for devices. It may be null.
    pub role: *const c_char,
}

/// One write to one key of a counter, set, flag, maximum or minimum.
#[repr(C)]
pub struct DriftwoodWrite {
    /// What to do.
    pub operation: Operation,
    /// The variable's name.
    pub variable: *const c_char,
    /// A value for each column of the key.
    pub key: *const DriftwoodValue,
    /// How many there are.
    pub key_length: usize,
    /// What to add or offer.
    pub number: i64,
}

/// What to put in one column of a row.
#[repr(C)]
pub struct DriftwoodColumn {
    /// The column's name.
    pub name: *const c_char,
    /// Its new value.
    pub value: DriftwoodValue,
}

/// A write that may be to a row of a table.
#[repr(C)]
pub struct DriftwoodRowWrite {
    /// What to do, and to which key.
    pub write: DriftwoodWrite,
    /// What an insert or an update puts in the row.
    pub columns: *const DriftwoodColumn,
    /// How many there are.
    pub column_count: usize,
}

/// Which rows to read. All zeros is every row.
#[repr(C)]
pub struct DriftwoodQuery {
    /// Only those that start with these values.
    pub key: *const DriftwoodValue,
    /// How many there are.
    pub key_length: usize,
    /// Only those that follow this row: the last of the page before.
    pub after: *const DriftwoodValue,
    /// How many values it has.
    pub after_length: usize,
    /// At most this many. Zero is no limit.
    pub limit: u32,
}

/// Opens the device in its folder, or makes a new one there.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_open(
    options: Option<&DriftwoodOptions>,
    device: Option<&mut MaybeUninit<Box<Device>>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let options = given(options)?;
        let optional =
            |it: *const c_char| (!it.is_null()).then(|| text(it).map(Into::into)).transpose();
        let opened = Device::new(Options {
            folder: text(options.folder)?.into(),
            witness_folder: text(options.witness_folder)?.into(),
            sql: text(options.sql)?.into(),
            edges: texts(options.edges, options.edge_count)?,
            ca_pem: text(options.ca_pem)?.into(),
            token: text(options.token)?.into(),
            sync_interval_ms: options.sync_interval_ms,
            patience_ms: options.patience_ms,
            disk_bytes_max: options.disk_bytes_max,
            proxy: optional(options.proxy)?,
            role: optional(options.role)?,
        });
        opened.map(|opened| put(device, Box::new(opened)))
    })
}

/// Stops syncing and unlocks the folder, even while other threads use the device. Their calls then say that
/// it is closed. It must still be freed with `driftwood_close`.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_shut_down(device: Option<&Device>) -> DriftwoodResult {
    call(|| given(device).map(Device::shut_down))
}

/// Stops syncing, unlocks the folder, and frees the device. No other thread may be using it.
/// Its listeners and watches say that it is closed, and must still be freed.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_close(device: Option<Box<Device>>) {
    call(|| {
        drop(device);
        Ok(())
    });
}

/// Holds the variable or view `name` from now on, across launches too. Syncs fill it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_subscribe(
    device: Option<&Device>,
    name: *const c_char,
) -> DriftwoodResult {
    call(|| given(device)?.subscribe(unsafe { text(name) }?))
}

/// Stops holding `name`, and forgets what was downloaded of it. The device's writes stay.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_unsubscribe(
    device: Option<&Device>,
    name: *const c_char,
) -> DriftwoodResult {
    call(|| given(device)?.unsubscribe(unsafe { text(name) }?))
}

/// Saves all of `writes` in one commit, or none. `saved`, unless null, is set to how many the device
/// has ever saved.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_write(
    device: Option<&Device>,
    writes: *const DriftwoodWrite,
    count: usize,
    saved: Option<&mut MaybeUninit<u64>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let writes = list(writes, count)?.iter().map(|write| copy_write(write, Vec::new()));
        given(device)?.write(&writes.collect::<Result<Vec<_>>>()?).map(|count| put(saved, count))
    })
}

/// As `driftwood_write`, for writes among which are inserts or updates of rows.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_write_rows(
    device: Option<&Device>,
    writes: *const DriftwoodRowWrite,
    count: usize,
    saved: Option<&mut MaybeUninit<u64>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let copy = |it: &DriftwoodRowWrite| {
            copy_write(&it.write, copy_columns(it.columns, it.column_count)?)
        };
        let writes = list(writes, count)?.iter().map(copy).collect::<Result<Vec<_>>>()?;
        given(device)?.write(&writes).map(|count| put(saved, count))
    })
}

/// Puts a row in a table. `row`, unless null, is set to it, with the defaults of the columns that were left out.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_insert_row(
    device: Option<&Device>,
    table: *const c_char,
    columns: *const DriftwoodColumn,
    column_count: usize,
    row: Option<&mut MaybeUninit<DriftwoodRows>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let (table, columns) = (text(table)?, copy_columns(columns, column_count)?);
        let inserted = given(device)?.insert_row(table, &columns)?;
        if let Some(row) = row {
            row.write(inserted.into());
        }
        Ok(())
    })
}

unsafe fn copy_write(write: &DriftwoodWrite, columns: Vec<NamedValue>) -> Result<Write> {
    let &DriftwoodWrite { operation, variable, key, key_length, number } = write;
    let (variable, key) = unsafe { (text(variable)?.into(), values(key, key_length)?) };
    Ok(Write { operation, variable, key, number, columns })
}

unsafe fn copy_columns(first: *const DriftwoodColumn, count: usize) -> Result<Vec<NamedValue>> {
    let copy = |it: &DriftwoodColumn| unsafe {
        Ok(NamedValue { name: text(it.name)?.into(), value: values(&it.value, 1)?.remove(0) })
    };
    unsafe { list(first, count) }?.iter().map(copy).collect()
}

/// The first writes after the number `after` that are not safe, one row for each operation. Its columns are
/// `write`, `reason`, `operation`, `variable`, `number`, and `key1` onwards. Empty if there are no more.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_undelivered(
    device: Option<&Device>,
    after: u64,
    rows: Option<&mut MaybeUninit<DriftwoodRows>>,
) -> DriftwoodResult {
    call(|| {
        given(rows)?.write(given(device)?.undelivered(after)?.into());
        Ok(())
    })
}

/// Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_discard(device: Option<&Device>, write: u64) -> DriftwoodResult {
    call(|| given(device)?.discard(write))
}

/// The rows of `name`, in order. With a null `query`, all of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_rows(
    device: Option<&Device>,
    name: *const c_char,
    query: Option<&DriftwoodQuery>,
    rows: Option<&mut MaybeUninit<DriftwoodRows>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let (mut key, mut after, mut limit) = Default::default();
        if let Some(query) = query {
            key = values(query.key, query.key_length)?;
            after = Some(values(query.after, query.after_length)?).filter(|row| !row.is_empty());
            limit = Some(query.limit).filter(|&limit| limit > 0);
        }
        let (place, found) = (given(rows)?, given(device)?.rows(text(name)?, &key, after, limit)?);
        place.write(found.into());
        Ok(())
    })
}

/// Answers one `SELECT` from what the device holds. `$1` stands for the first of `parameters`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_query(
    device: Option<&Device>,
    sql: *const c_char,
    parameters: *const DriftwoodValue,
    count: usize,
    rows: Option<&mut MaybeUninit<DriftwoodRows>>,
) -> DriftwoodResult {
    call(|| unsafe {
        given(rows)?.write(given(device)?.query(text(sql)?, &values(parameters, count)?)?.into());
        Ok(())
    })
}

/// A threshold read: the answer to a query once it has rows, or with none after the timeout. It fails
/// unless such a query then has rows for good.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_wait_for(
    device: Option<&Device>,
    sql: *const c_char,
    parameters: *const DriftwoodValue,
    count: usize,
    timeout_ms: u32,
    rows: Option<&mut MaybeUninit<DriftwoodRows>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let (place, parameters) = (given(rows)?, values(parameters, count)?);
        place.write(given(device)?.wait_for(text(sql)?, &parameters, timeout_ms)?.into());
        Ok(())
    })
}

/// How many rows `name` has.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_count(
    device: Option<&Device>,
    name: *const c_char,
    count: Option<&mut MaybeUninit<u64>>,
) -> DriftwoodResult {
    call(|| given(device)?.count(unsafe { text(name) }?).map(|found| put(count, found)))
}

/// What this device knows of one key of a variable that it may write, subscribed or not. That is an
/// integer, a boolean or a null, so there is nothing to free.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_value(
    device: Option<&Device>,
    variable: *const c_char,
    key: *const DriftwoodValue,
    key_length: usize,
    value: Option<&mut MaybeUninit<DriftwoodValue>>,
) -> DriftwoodResult {
    call(|| unsafe {
        let found = given(device)?.value(text(variable)?, &values(key, key_length)?);
        found.map(|found| put(value, (&found).into()))
    })
}

/// How far the writes have come.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_status(
    device: Option<&Device>,
    status: Option<&mut MaybeUninit<Status>>,
) -> DriftwoodResult {
    call(|| given(device)?.status().map(|found| put(status, found)))
}

/// Replaces the token, until the device is closed. The new one must name the same subject.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_set_token(
    device: Option<&Device>,
    token: *const c_char,
) -> DriftwoodResult {
    call(|| given(device)?.set_token(unsafe { text(token) }?))
}

/// What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies. There is nothing to free.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_today(
    device: Option<&Device>,
    date: Option<&mut MaybeUninit<DriftwoodValue>>,
) -> DriftwoodResult {
    call(|| given(device)?.today().map(|today| put(date, (&today).into())))
}

/// Has its days begin at the midnight of a zone so many minutes east of UTC, across launches too.
#[unsafe(no_mangle)]
pub extern "C" fn driftwood_set_utc_offset(
    device: Option<&Device>,
    minutes: i32,
) -> DriftwoodResult {
    call(|| given(device)?.set_utc_offset(minutes))
}

/// Replaces the edges' URLs, until the device is closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftwood_set_edges(
    device: Option<&Device>,
    edges: *const *const c_char,
    count: usize,
) -> DriftwoodResult {
    call(|| given(device)?.set_edges(unsafe { texts(edges, count) }?))
}
