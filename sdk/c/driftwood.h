/* Driftwood for C and C++: see docs/building/sdk.md. Generated from sdk/library by `cargo xtask sdk`. */

#ifndef DRIFTWOOD_H
#define DRIFTWOOD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// How a call ended. After a failure, see `driftwood_error_message`. None costs a saved write.
typedef enum DriftwoodResult {
  // It succeeded.
  DRIFTWOOD_RESULT_OK,
  // A poll found nothing yet. This is no failure.
  DRIFTWOOD_RESULT_PENDING,
  // A mistake in the program: a name, key, option, SQL file or token that does not fit.
  DRIFTWOOD_RESULT_INVALID,
  // The SQL file does not grant this to the token's role.
  DRIFTWOOD_RESULT_FORBIDDEN,
  // One write is by itself beyond the SQL file's limits. Make it in smaller parts.
  DRIFTWOOD_RESULT_OVER_LIMIT,
  // The disk is full, and the write was not saved.
  DRIFTWOOD_RESULT_DISK_FULL,
  // Another device has the folder open.
  DRIFTWOOD_RESULT_LOCKED,
  // The disk failed, or the folder is damaged.
  DRIFTWOOD_RESULT_STORAGE,
  // The edge does not accept the token. Set a new one, and sync again.
  DRIFTWOOD_RESULT_UNAUTHORIZED,
  // The edge will not accept this sync, however often it is tried.
  DRIFTWOOD_RESULT_REFUSED,
  // No edge could be reached. That is what being offline looks like.
  DRIFTWOOD_RESULT_UNAVAILABLE,
  // The device has been closed.
  DRIFTWOOD_RESULT_CLOSED,
  // A bug in Driftwood. The device reads its folder again at the next call.
  DRIFTWOOD_RESULT_INTERNAL,
  // A newer version of Driftwood wrote the folder. It is intact, and holds writes: keep it.
  DRIFTWOOD_RESULT_NEWER_FOLDER,
} DriftwoodResult;

// What a write does.
typedef enum DriftwoodOperation {
  // Adds the number to a counter.
  DRIFTWOOD_OPERATION_ADD,
  // Puts the key in a set, or raises its flag.
  DRIFTWOOD_OPERATION_INSERT,
  // Takes the key out of a set, if this device knows it to be there.
  DRIFTWOOD_OPERATION_REMOVE,
  // Offers the number to a maximum or a minimum.
  DRIFTWOOD_OPERATION_OFFER,
  // Puts a row with the columns in a table, in place of any with its key. The write's own key is empty.
  DRIFTWOOD_OPERATION_INSERT_ROW,
  // Changes the columns of the row with the key, which this device must hold.
  DRIFTWOOD_OPERATION_UPDATE_ROW,
  // Removes the row with the key, if this device holds it.
  DRIFTWOOD_OPERATION_DELETE_ROW,
} DriftwoodOperation;

// The type of a value.
typedef enum DriftwoodType {
  // No value.
  DRIFTWOOD_TYPE_NULL,
  // `BOOLEAN`, in `integer`.
  DRIFTWOOD_TYPE_BOOL,
  // `BIGINT`, in `integer`.
  DRIFTWOOD_TYPE_INTEGER,
  // `DOUBLE PRECISION`, in `real`.
  DRIFTWOOD_TYPE_REAL,
  // `TEXT`, in `bytes`: UTF-8, with no zero at its end.
  DRIFTWOOD_TYPE_TEXT,
  // `BYTEA`, in `bytes`.
  DRIFTWOOD_TYPE_BYTES,
  // `DATE`, in `integer`: days since 1970-01-01.
  DRIFTWOOD_TYPE_DATE,
  // `TIMESTAMPTZ`, in `integer`: microseconds since 1970 began in UTC.
  DRIFTWOOD_TYPE_TIMESTAMP,
  // `NUMERIC`, in `bytes`: decimal text such as `-12.5`, with no zero byte at its end.
  DRIFTWOOD_TYPE_NUMERIC,
  // `UUID`, in `bytes`: sixteen, in the order in which they are written.
  DRIFTWOOD_TYPE_UUID,
} DriftwoodType;

// A replica in a folder. Any thread may use it.
typedef struct DriftwoodDevice DriftwoodDevice;

// Whoever applies its changes in order holds exactly the rows of its variable or view.
typedef struct DriftwoodListener DriftwoodListener;

// The outcomes of a device's syncs. A slow reader is given only the latest.
typedef struct DriftwoodSyncWatch DriftwoodSyncWatch;

// What a device is told when it opens. Strings are UTF-8, here as everywhere, and are copied.
typedef struct DriftwoodOptions {
  // Where the device keeps its data. Backups may reach it.
  const char *folder;
  // Where it keeps its witness. No backup may reach this: see docs/building/sdk.md.
  const char *witness_folder;
  // The text of the application's SQL file.
  const char *sql;
  // The edges' URLs, the nearest first.
  const char *const *edges;
  // How many there are.
  size_t edge_count;
  // The certificate of the cluster's CA, in PEM. No other is trusted.
  const char *ca_pem;
  // The device's token. An expired one is good for everything but syncing.
  const char *token;
  // How often to sync unasked, and less often while offline. Zero is never.
  uint32_t sync_interval_ms;
  // For how long one sync tries edge after edge. Zero tries only one; 30,000 suits most games.
  uint32_t patience_ms;
  // Writes and downloads fail rather than grow the database beyond this. Zero is no limit.
  uint64_t disk_bytes_max;
  // An HTTP proxy for every connection: `http://HOST:PORT` or `http://USER:PASSWORD@HOST:PORT`. Null is none.
  const char *proxy;
  // The role, if the token is an outside issuer's and names none, and the SQL file has several for devices. It may be null.
  const char *role;
} DriftwoodOptions;

// What one column of one row holds. Only the fields that its type names are read.
typedef struct DriftwoodValue {
  // Which of the other fields count.
  enum DriftwoodType type;
  // An integer, or 0 or 1.
  int64_t integer;
  // A number.
  double real;
  // Text or bytes.
  const uint8_t *bytes;
  // How many bytes.
  size_t length;
} DriftwoodValue;

// One write to one key of a counter, set, flag, maximum or minimum.
typedef struct DriftwoodWrite {
  // What to do.
  enum DriftwoodOperation operation;
  // The variable's name.
  const char *variable;
  // A value for each column of the key.
  const struct DriftwoodValue *key;
  // How many there are.
  size_t key_length;
  // What to add or offer.
  int64_t number;
} DriftwoodWrite;

// What to put in one column of a row.
typedef struct DriftwoodColumn {
  // The column's name.
  const char *name;
  // Its new value.
  struct DriftwoodValue value;
} DriftwoodColumn;

// A write that may be to a row of a table.
typedef struct DriftwoodRowWrite {
  // What to do, and to which key.
  struct DriftwoodWrite write;
  // What an insert or an update puts in the row.
  const struct DriftwoodColumn *columns;
  // How many there are.
  size_t column_count;
} DriftwoodRowWrite;

// Some rows of a variable or view. They stay as they are until `driftwood_rows_free`.
typedef struct DriftwoodRows {
  // How many rows there are.
  size_t count;
  // How many columns each has.
  size_t width;
  // The names of the columns.
  const char *const *columns;
  // Row after row: column `c` of row `r` is `values[r * width + c]`.
  const struct DriftwoodValue *values;
  // The library's own.
  void *owner;
} DriftwoodRows;

// Which rows to read. All zeros is every row.
typedef struct DriftwoodQuery {
  // Only those that start with these values.
  const struct DriftwoodValue *key;
  // How many there are.
  size_t key_length;
  // Only those that follow this row: the last of the page before.
  const struct DriftwoodValue *after;
  // How many values it has.
  size_t after_length;
  // At most this many. Zero is no limit.
  uint32_t limit;
} DriftwoodQuery;

// How far a device's writes have come, over the life of its folder.
typedef struct DriftwoodStatus {
  // How many writes are on this device's disk, or have been.
  uint64_t saved;
  // How many of those are on two edges' disks. It stops at the first that is still on its way.
  uint64_t safe;
  // When a sync last ended safe and current, in Unix time. Zero if none has.
  uint64_t last_sync_ms;
  // How many writers the device has taken. If it rises at each launch, the witness is being lost.
  uint64_t writers;
  // How many of them a clone used too. Above zero, a backup has reached the witness.
  uint64_t forks;
  // How many writes will never be safe: after a seal, a clone, a restore, or under a lost total.
  uint64_t in_doubt;
  // How many writes an edge has declined for now. Later ones go on without them.
  uint64_t waiting;
  // How many writes are refused for good, and not yet discarded.
  uint64_t refused;
  // How many writes count nowhere, since their day closed before they were safe, and no export has them.
  uint64_t expired;
  // How many inserts and removes it has made in a set that its role may not read. Each may have no effect.
  uint64_t blind;
  // How many inserts of rows have had no effect, and are not yet discarded.
  uint64_t overruled;
} DriftwoodStatus;

// What one write or one download did. Free both lists of rows.
typedef struct DriftwoodChange {
  // Forget all rows first. The first change is a reset, and so is one that stands for many.
  bool is_reset;
  // The rows that went. Apply these first: an edited row is removed, and then added.
  struct DriftwoodRows removed;
  // The rows that came.
  struct DriftwoodRows added;
} DriftwoodChange;

// How a sync ended, if any edge served it.
typedef struct DriftwoodSyncReport {
  // Every earlier write is on two edges' disks. If not, the edge is cut off, or some are in doubt,
  // waiting or refused.
  bool safe;
  // Every subscription is as current as the edge's. If not, the edge may be behind, or see below.
  bool current;
  // Syncing again will not make it current: the token's role is unknown to the cluster, or may
  // not read something that the device has subscribed to.
  bool denied;
  // A view has outgrown its room at the edges. It keeps its last rows until an operator sees to that.
  bool suspended;
  // Bytes sent, with TLS and HTTP.
  uint64_t bytes_up;
  // Bytes received, likewise.
  uint64_t bytes_down;
  // How many of all the device's writes may not be counted, as after a seal, a clone or a restore.
  uint64_t in_doubt;
  // How many writes an edge has declined for now. Later ones go on without them.
  uint64_t waiting;
  // How many writes are refused for good, and not yet discarded.
  uint64_t refused;
} DriftwoodSyncReport;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Opens the device in its folder, or makes a new one there.
enum DriftwoodResult driftwood_open(const struct DriftwoodOptions *options,
                                    struct DriftwoodDevice **device);

// Stops syncing and unlocks the folder, even while other threads use the device. Their calls then say that
// it is closed. It must still be freed with `driftwood_close`.
enum DriftwoodResult driftwood_shut_down(const struct DriftwoodDevice *device);

// Stops syncing, unlocks the folder, and frees the device. No other thread may be using it.
// Its listeners and watches say that it is closed, and must still be freed.
void driftwood_close(struct DriftwoodDevice *device);

// Holds the variable or view `name` from now on, across launches too. Syncs fill it.
enum DriftwoodResult driftwood_subscribe(const struct DriftwoodDevice *device, const char *name);

// Stops holding `name`, and forgets what was downloaded of it. The device's writes stay.
enum DriftwoodResult driftwood_unsubscribe(const struct DriftwoodDevice *device, const char *name);

// Saves all of `writes` in one commit, or none. `saved`, unless null, is set to how many the device
// has ever saved.
enum DriftwoodResult driftwood_write(const struct DriftwoodDevice *device,
                                     const struct DriftwoodWrite *writes,
                                     size_t count,
                                     uint64_t *saved);

// As `driftwood_write`, for writes among which are inserts or updates of rows.
enum DriftwoodResult driftwood_write_rows(const struct DriftwoodDevice *device,
                                          const struct DriftwoodRowWrite *writes,
                                          size_t count,
                                          uint64_t *saved);

// Puts a row in a table. `row`, unless null, is set to it, with the defaults of the columns that were left out.
enum DriftwoodResult driftwood_insert_row(const struct DriftwoodDevice *device,
                                          const char *table,
                                          const struct DriftwoodColumn *columns,
                                          size_t column_count,
                                          struct DriftwoodRows *row);

// The first writes after the number `after` that are not safe, one row for each operation. Its columns are
// `write`, `reason`, `operation`, `variable`, `number`, and `key1` onwards. Empty if there are no more.
enum DriftwoodResult driftwood_undelivered(const struct DriftwoodDevice *device,
                                           uint64_t after,
                                           struct DriftwoodRows *rows);

// Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt.
enum DriftwoodResult driftwood_discard(const struct DriftwoodDevice *device, uint64_t write);

// The rows of `name`, in order. With a null `query`, all of them.
enum DriftwoodResult driftwood_rows(const struct DriftwoodDevice *device,
                                    const char *name,
                                    const struct DriftwoodQuery *query,
                                    struct DriftwoodRows *rows);

// Answers one `SELECT` from what the device holds. `$1` stands for the first of `parameters`.
enum DriftwoodResult driftwood_query(const struct DriftwoodDevice *device,
                                     const char *sql,
                                     const struct DriftwoodValue *parameters,
                                     size_t count,
                                     struct DriftwoodRows *rows);

// A threshold read: the answer to a query once it has rows, or with none after the timeout. It fails
// unless such a query then has rows for good.
enum DriftwoodResult driftwood_wait_for(const struct DriftwoodDevice *device,
                                        const char *sql,
                                        const struct DriftwoodValue *parameters,
                                        size_t count,
                                        uint32_t timeout_ms,
                                        struct DriftwoodRows *rows);

// How many rows `name` has.
enum DriftwoodResult driftwood_count(const struct DriftwoodDevice *device,
                                     const char *name,
                                     uint64_t *count);

// What this device knows of one key of a variable that it may write, subscribed or not. That is an
// integer, a boolean or a null, so there is nothing to free.
enum DriftwoodResult driftwood_value(const struct DriftwoodDevice *device,
                                     const char *variable,
                                     const struct DriftwoodValue *key,
                                     size_t key_length,
                                     struct DriftwoodValue *value);

// How far the writes have come.
enum DriftwoodResult driftwood_status(const struct DriftwoodDevice *device,
                                      struct DriftwoodStatus *status);

// Replaces the token, until the device is closed. The new one must name the same subject.
enum DriftwoodResult driftwood_set_token(const struct DriftwoodDevice *device, const char *token);

// What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies. There is nothing to free.
enum DriftwoodResult driftwood_today(const struct DriftwoodDevice *device,
                                     struct DriftwoodValue *date);

// Has its days begin at the midnight of a zone so many minutes east of UTC, across launches too.
enum DriftwoodResult driftwood_set_utc_offset(const struct DriftwoodDevice *device,
                                              int32_t minutes);

// Replaces the edges' URLs, until the device is closed.
enum DriftwoodResult driftwood_set_edges(const struct DriftwoodDevice *device,
                                         const char *const *edges,
                                         size_t count);

// Listens to the changes of `name`.
enum DriftwoodResult driftwood_listen(const struct DriftwoodDevice *device,
                                      const char *name,
                                      struct DriftwoodListener **listener);

// The next change, or `DRIFTWOOD_RESULT_PENDING` after `timeout_ms`. With zero it waits for nothing,
// not even for a download that is being merged, so it suits a game's loop.
enum DriftwoodResult driftwood_listener_poll(const struct DriftwoodListener *listener,
                                             uint32_t timeout_ms,
                                             struct DriftwoodChange *change);

// Stops listening.
void driftwood_listener_free(struct DriftwoodListener *listener);

// Asks for a sync, and returns at once. `watch`, unless null, is set to a watch whose first outcome
// covers every earlier write.
enum DriftwoodResult driftwood_sync(const struct DriftwoodDevice *device,
                                    struct DriftwoodSyncWatch **watch);

// Watches the syncs that end from now on.
enum DriftwoodResult driftwood_watch_syncs(const struct DriftwoodDevice *device,
                                           struct DriftwoodSyncWatch **watch);

// The next sync's report or failure, or `DRIFTWOOD_RESULT_PENDING` after `timeout_ms`.
enum DriftwoodResult driftwood_sync_watch_poll(const struct DriftwoodSyncWatch *watch,
                                               uint32_t timeout_ms,
                                               struct DriftwoodSyncReport *report);

// Stops watching. The sync goes on.
void driftwood_sync_watch_free(struct DriftwoodSyncWatch *watch);

// What this thread's last failure was, and what to do about it. Valid until its next failure.
const char *driftwood_error_message(void);

// Frees the rows, and leaves them empty.
void driftwood_rows_free(struct DriftwoodRows *rows);

// Which build this is: its release and commit, and its storage and protocol versions. Do not free it.
const char *driftwood_version(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* DRIFTWOOD_H */
