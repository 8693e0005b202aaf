// Carries out the commands that player.rs lists.

#include <assert.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "driftwood.h"

#define OK(call) assert((call) == DRIFTWOOD_RESULT_OK)
#define INTEGER(number) (&(DriftwoodValue){.type = DRIFTWOOD_TYPE_INTEGER, .integer = (number)})

enum { IDS_MAX = 1024, AD_BYTES_MAX = 256 };

static const char *const RESULTS[] = {
    [DRIFTWOOD_RESULT_OK] = "ok",           [DRIFTWOOD_RESULT_PENDING] = "pending",
    [DRIFTWOOD_RESULT_INVALID] = "Invalid", [DRIFTWOOD_RESULT_FORBIDDEN] = "Forbidden",
    [DRIFTWOOD_RESULT_LOCKED] = "Locked",   [DRIFTWOOD_RESULT_UNAUTHORIZED] = "Unauthorized",
    [DRIFTWOOD_RESULT_INTERNAL] = "Internal", [DRIFTWOOD_RESULT_NEWER_FOLDER] = "NewerFolder",
};

static DriftwoodOptions options = {.folder = "device", .witness_folder = "no-backup", .edge_count = 1, .patience_ms = 600000};
static DriftwoodDevice *device;
static DriftwoodListener *listener;
static DriftwoodSyncWatch *syncs, *asked;
static char mirror[IDS_MAX][AD_BYTES_MAX];
static const char *told = "nothing";

static const char *read_file(const char *path) {
  char *text = NULL;
  assert(getdelim(&text, &(size_t){0}, 0, fopen(path, "r")) > 0);
  return text;
}

static void format_ad(char *text, const DriftwoodValue *row) {
  text += sprintf(text, "%" PRId64 ":", row[0].integer);
  for (size_t place = 0; place < row[1].length; place++) text += sprintf(text, "%02x", row[1].bytes[place]);
}

static const char *poll_sync(const DriftwoodSyncWatch *watch, const char *if_pending) {
  DriftwoodSyncReport report;
  DriftwoodResult result = driftwood_sync_watch_poll(watch, 0, &report);
  if (result == DRIFTWOOD_RESULT_OK) return report.safe && report.current ? "done" : "unfinished";
  return result == DRIFTWOOD_RESULT_PENDING ? if_pending : RESULTS[result];
}

static void open_device(void) {
  OK(driftwood_open(&options, &device));
  OK(driftwood_subscribe(device, "ads"));
  OK(driftwood_listen(device, "ads", &listener));
  OK(driftwood_watch_syncs(device, &syncs));
}

static void close_device(void) {
  driftwood_close(device);
  assert(driftwood_listener_poll(listener, 60000, &(DriftwoodChange){0}) == DRIFTWOOD_RESULT_CLOSED);
  driftwood_listener_free(listener);
  driftwood_sync_watch_free(syncs);
}

static const char *add(const char *variable, const char *key) {
  DriftwoodWrite write = {DRIFTWOOD_OPERATION_ADD, variable, INTEGER(atoi(key)), 1, 1};
  uint64_t saved;
  DriftwoodResult result = driftwood_write(device, &write, 1, &saved);
  if (result != DRIFTWOOD_RESULT_OK) return assert(strstr(driftwood_error_message(), variable)), RESULTS[result];
  printf("%" PRIu64, saved);
  return "";
}

static const char *print_today(const char *minutes) {
  DriftwoodValue today;
  DriftwoodResult result = driftwood_set_utc_offset(device, atoi(minutes));
  if (result != DRIFTWOOD_RESULT_OK) return RESULTS[result];
  OK(driftwood_today(device, &today));
  printf("%" PRId64, today.integer);
  return "";
}

static void print_status(void) {
  DriftwoodStatus status;
  OK(driftwood_status(device, &status));
  printf("%" PRIu64 " %" PRIu64 " %" PRIu64, status.saved, status.safe, status.writers);
}

static void print_rows(void) {
  DriftwoodQuery query = {.limit = 50};
  DriftwoodRows page = {0}, before = {0};
  uint64_t left;
  for (OK(driftwood_count(device, "ads", &left)); left > 0; left -= page.count) {
    OK(driftwood_rows(device, "ads", &query, &page));
    assert(page.width == 2 && strcmp(page.columns[1], "payload") == 0);
    for (size_t row = 0; row < page.count; row++) {
      char ad[AD_BYTES_MAX];
      format_ad(ad, query.after = &page.values[2 * row]);
      printf("%s ", ad);
    }
    query.after_length = 2;
    driftwood_rows_free(&before);
    before = page;
  }
  driftwood_rows_free(&before);
}

static void print_heard(void) {
  for (DriftwoodChange change; driftwood_listener_poll(listener, 0, &change) == DRIFTWOOD_RESULT_OK;) {
    const DriftwoodValue *removed = change.removed.values, *added = change.added.values;
    if (change.is_reset) memset(mirror, 0, sizeof mirror);
    for (size_t row = 0; row < change.removed.count; row++) *mirror[removed[2 * row].integer] = 0;
    for (size_t row = 0; row < change.added.count; row++) format_ad(mirror[added[2 * row].integer], &added[2 * row]);
    driftwood_rows_free(&change.removed);
    driftwood_rows_free(&change.added);
  }
  for (int id = 0; id < IDS_MAX; id++)
    if (*mirror[id]) printf("%s ", mirror[id]);
}

static void print_undelivered(void) {
  DriftwoodRows rows;
  OK(driftwood_undelivered(device, 0, &rows));
  for (size_t place = 0; place < rows.count * rows.width; place++) {
    DriftwoodValue value = rows.values[place];
    if (value.type == DRIFTWOOD_TYPE_TEXT) printf("%.*s", (int)value.length, (const char *)value.bytes);
    else printf("%" PRId64, value.integer);
    putchar((place + 1) % rows.width ? ':' : ' ');
  }
  driftwood_rows_free(&rows);
}

static void write_rows(void) {
  DriftwoodColumn first[] = {{"id", *INTEGER(1)}, {"stars", *INTEGER(1)}}, second[] = {{"id", *INTEGER(2)}};
  DriftwoodColumn changes[] = {{"note", {.type = DRIFTWOOD_TYPE_NULL}}, {"stars", *INTEGER(5)}};
  DriftwoodRowWrite writes[] = {
      {{DRIFTWOOD_OPERATION_INSERT_ROW, "notes", NULL, 0, 0}, second, 1},
      {{DRIFTWOOD_OPERATION_UPDATE_ROW, "notes", INTEGER(1), 1, 0}, changes, 2},
      {{DRIFTWOOD_OPERATION_OFFER, "best", INTEGER(1), 1, 41}, NULL, 0},
  };
  DriftwoodRows row;
  OK(driftwood_insert_row(device, "notes", first, 2, &row));
  assert(row.count == 1 && row.width == 4 && row.values[1].type == DRIFTWOOD_TYPE_TEXT);
  driftwood_rows_free(&row);
  OK(driftwood_write_rows(device, writes, 3, NULL));
  OK(driftwood_write(device, &(DriftwoodWrite){DRIFTWOOD_OPERATION_DELETE_ROW, "notes", INTEGER(2), 1, 0}, 1, NULL));
}

static void use_every_kind(void) {
  DriftwoodValue value, tag[] = {
      {.type = DRIFTWOOD_TYPE_BOOL, .integer = 1},
      *INTEGER(-(INT64_C(1) << 62)),
      {.type = DRIFTWOOD_TYPE_REAL, .real = 1.5},
      {.type = DRIFTWOOD_TYPE_TEXT, .bytes = (const uint8_t *)"é🎮", .length = 6},
      {.type = DRIFTWOOD_TYPE_BYTES, .bytes = (const uint8_t *)"\0\xff", .length = 2},
      {.type = DRIFTWOOD_TYPE_DATE, .integer = -1},
      {.type = DRIFTWOOD_TYPE_TIMESTAMP, .integer = INT64_C(1801384200000001)},
      {.type = DRIFTWOOD_TYPE_NUMERIC, .bytes = (const uint8_t *)"-12.5", .length = 5},
      {.type = DRIFTWOOD_TYPE_NUMERIC, .bytes = (const uint8_t *)"0.1234567890123456789012345678901234567891", .length = 42},
      {.type = DRIFTWOOD_TYPE_UUID, .bytes = (const uint8_t *)"\x00\x11\x22\x33\x44\x55\x66\x77\x88\x99\xaa\xbb\xcc\xdd\xee\xff", .length = 16},
  };
  DriftwoodWrite writes[] = {
      {DRIFTWOOD_OPERATION_INSERT, "tags", tag, 10, 0},
      {DRIFTWOOD_OPERATION_INSERT, "online", INTEGER(1), 1, 0},
      {DRIFTWOOD_OPERATION_INSERT, "online", INTEGER(2), 1, 0},
      {DRIFTWOOD_OPERATION_REMOVE, "online", INTEGER(1), 1, 0},
      {DRIFTWOOD_OPERATION_OFFER, "best", INTEGER(1), 1, 42},
  };
  DriftwoodRows rows;
  OK(driftwood_subscribe(device, "tags"));
  OK(driftwood_write(device, writes, 5, NULL));
  OK(driftwood_rows(device, "tags", &(DriftwoodQuery){.key = tag, .key_length = 1}, &rows));
  assert(rows.count == 1 && rows.width == 10);
  for (int place = 0; place < 10; place++) {
    DriftwoodValue got = rows.values[place], want = tag[place];
    assert(got.type == want.type && got.integer == want.integer && got.real == want.real && got.length == want.length);
    assert(got.length == 0 || memcmp(got.bytes, want.bytes, got.length) == 0);
  }
  driftwood_rows_free(&rows);
  OK(driftwood_value(device, "best", INTEGER(1), 1, &value));
  assert(value.integer == 42);
  OK(driftwood_query(device, "SELECT b FROM tags WHERE j = $1", &tag[9], 1, &rows));
  assert(rows.count == 1 && rows.values[0].integer == tag[1].integer);
  driftwood_rows_free(&rows);
  OK(driftwood_subscribe(device, "best"));
  OK(driftwood_wait_for(device, "SELECT score FROM best WHERE score >= $1", INTEGER(42), 1, 60000, &rows));
  assert(rows.count == 1 && rows.values[0].integer == 42);
  driftwood_rows_free(&rows);
  OK(driftwood_unsubscribe(device, "tags"));
  write_rows();
  assert(driftwood_subscribe(NULL, "tags") == DRIFTWOOD_RESULT_INVALID);
  assert(driftwood_subscribe(device, NULL) == DRIFTWOOD_RESULT_INVALID);
  assert(driftwood_subscribe(device, "\xff") == DRIFTWOOD_RESULT_INVALID);
}

static const char *put_real(const char *number) {
  DriftwoodColumn columns[] = {{"id", *INTEGER(1)}, {"level", {.type = DRIFTWOOD_TYPE_REAL, .real = atof(number)}}};
  return RESULTS[driftwood_insert_row(device, "gauge", columns, 2, NULL)];
}

static const char *obey(const char *command, const char *first, const char *second) {
#define IS(word) (strcmp(command, word) == 0)
  if (IS("open")) return open_device(), "ok";
  if (IS("close")) return close_device(), "ok";
  if (IS("intrude")) return RESULTS[driftwood_open(&options, NULL)];
  if (IS("add")) return add(first, second);
  if (IS("token")) return RESULTS[driftwood_set_token(device, first)];
  if (IS("today")) return print_today(first);
  if (IS("edge")) return RESULTS[driftwood_set_edges(device, &first, 1)];
  if (IS("ask")) return driftwood_sync_watch_free(asked), RESULTS[driftwood_sync(device, &asked)];
  if (IS("outcome")) return poll_sync(asked, "pending");
  if (IS("told")) return told = poll_sync(syncs, told);
  if (IS("status")) return print_status(), "";
  if (IS("rows")) return print_rows(), "";
  if (IS("heard")) return print_heard(), "";
  if (IS("undelivered")) return print_undelivered(), "";
  if (IS("discard")) return RESULTS[driftwood_discard(device, atoi(first))];
  if (IS("real")) return put_real(first);
  if (IS("kinds")) return use_every_kind(), "ok";
  abort();
}

int main(int count, const char **arguments) {
  assert(count == 3);
  options.sql = read_file("app.sql");
  options.ca_pem = read_file("ca.pem");
  options.edges = &arguments[1];
  options.token = arguments[2];
  for (char line[1024], words[3][1024]; fgets(line, sizeof line, stdin); fflush(stdout)) {
    sscanf(line, "%s %s %s", words[0], words[1], words[2]);
    puts(obey(words[0], words[1], words[2]));
  }
}
