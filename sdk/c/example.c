// Shows one ad. Run it beside app.sql and ca.pem, with an edge's URL and a token.
//
//     cc example.c -L. -ldriftwood_sdk -Wl,-rpath,'$ORIGIN' -o example

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "driftwood.h"

// Whether the call gave something. A game would carry on after a failure.
static bool check(DriftwoodResult result) {
  if (result != DRIFTWOOD_RESULT_OK && result != DRIFTWOOD_RESULT_PENDING) {
    fprintf(stderr, "%s\n", driftwood_error_message());
    exit(1);
  }
  return result == DRIFTWOOD_RESULT_OK;
}

static const char *read_file(const char *path, char *text, size_t size) {
  FILE *file = fopen(path, "r");
  if (!file) exit(1);
  text[fread(text, 1, size - 1, file)] = 0;
  fclose(file);
  return text;
}

int main(int count, const char **arguments) {
  if (count != 3) return 2;
  char sql[8192], ca[8192];
  DriftwoodOptions options = {
      .folder = "example",
      .witness_folder = "no-backup",
      .sql = read_file("app.sql", sql, sizeof sql),
      .edges = &arguments[1],
      .edge_count = 1,
      .ca_pem = read_file("ca.pem", ca, sizeof ca),
      .token = arguments[2],
      .sync_interval_ms = 30000,
      .patience_ms = 30000,
  };
  DriftwoodDevice *device;
  DriftwoodListener *ads;
  check(driftwood_open(&options, &device));
  check(driftwood_subscribe(device, "ads"));
  check(driftwood_listen(device, "ads", &ads));

  // A game polls once a frame, with a timeout of zero.
  DriftwoodValue id = {.type = DRIFTWOOD_TYPE_NULL};
  while (id.type == DRIFTWOOD_TYPE_NULL) {
    DriftwoodChange change;
    if (!check(driftwood_listener_poll(ads, 16, &change))) continue;
    if (change.added.count > 0) id = change.added.values[0];
    driftwood_rows_free(&change.removed);
    driftwood_rows_free(&change.added);
  }

  DriftwoodWrite impression = {DRIFTWOOD_OPERATION_ADD, "impressions", &id, 1, 1};
  check(driftwood_write(device, &impression, 1, NULL));  // Saved, with or without a network.

  DriftwoodSyncWatch *sync;
  DriftwoodSyncReport report;
  check(driftwood_sync(device, &sync));
  while (!check(driftwood_sync_watch_poll(sync, 16, &report))) continue;
  printf("Showed ad %" PRId64 ", which is %s.\n", id.integer, report.safe ? "safe" : "saved");

  driftwood_sync_watch_free(sync);
  driftwood_listener_free(ads);
  driftwood_close(device);
}
