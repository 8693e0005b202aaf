#!/bin/bash
# Prints the memory of one edge with sliced views and without, after an import, after a restart,
# and after the first read over HTTP, with the time of that read.
# It needs `driftwood` on the path, 3 GB of memory and about ten minutes. Give names to run only those cases.
set -euo pipefail
root=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$root"' EXIT

# 40,000 campaigns. With $1 = 1, each lists the 50 of 1,000 games that it targets.
campaigns() {
    awk -v lists="$1" 'BEGIN {
        srand(1); print "id,contract,cap,games,payload"; print "game,campaign" > "targets.unused"
        for (id = 0; id < 40000; id++) {
            games = ""
            for (game = 0; game < 1000; game++) if (rand() < 0.05) {
                if (lists) games = games "game" game ";"
                print "game" game "," id > "targets.unused"
            }
            printf "%d,%d,1000,%s,%0200d\n", id, id % 400, games, id
        } }' > campaigns.csv
    { echo id; seq 0 399; } > contracts.csv
}

ads() {
    echo "CREATE TABLE contracts (id BIGINT PRIMARY KEY, active BOOLEAN NOT NULL DEFAULT TRUE);
          CREATE TABLE campaigns (id BIGINT PRIMARY KEY, contract BIGINT, cap BIGINT, games TEXT, payload TEXT);
          CREATE TABLE targets (game TEXT, campaign BIGINT, PRIMARY KEY (game, campaign));
          CREATE TABLE impressions (campaign BIGINT PRIMARY KEY, count COUNTER);
          GRANT ALL ON contracts, campaigns, targets TO operator;"
    [ -z "$1" ] || echo "
          CREATE VIEW v AS SELECT c.id, c.payload FROM campaigns c JOIN contracts k ON k.id = c.contract
          LEFT JOIN impressions i ON i.campaign = c.id WHERE k.active AND i.count < c.cap AND $1;
          GRANT SELECT ON v TO phone, operator;"
}

tasks() {
    awk 'BEGIN { print "id,owner,note"; for (id = 0; id < 2e6; id++) printf "%d,user%d,%0100d\n", id, id % 1e5, id }' > tasks.csv
    echo "CREATE TABLE tasks (id BIGINT PRIMARY KEY, owner TEXT, note TEXT);
          CREATE VIEW v AS SELECT id, note FROM tasks WHERE $1;
          GRANT ALL ON tasks TO operator; GRANT SELECT ON v TO phone, operator;"
}

prepare() {
    local game="auth.jwt()->>'game'"
    case $1 in
        pinecrest) campaigns 0; ads TRUE ;;
        list) campaigns 1; ads "$game = ANY(string_to_array(games, ';'))" ;;
        table-alone) campaigns 0; mv targets.unused targets.csv; ads "" ;;
        table) campaigns 0; mv targets.unused targets.csv; ads "c.id IN (SELECT campaign FROM targets WHERE game = $game)" ;;
        tasks-unsliced) tasks "owner IS NOT NULL" ;;
        tasks) tasks "owner = auth.uid()" ;;
    esac > app.sql
}

start() {
    : > up.log
    driftwood cluster up app.sql --edges 1 > up.log 2>&1 &
    up=$!
    until grep -q Ctrl-C up.log; do kill -0 $up; sleep 1; done
}

stop() { kill $up; wait $up || true; }

print_memory() {
    sleep 20
    awk '/RssAnon/ { printf " %5d MB", $2 * 1024 / 1e6 }' "/proc/$(awk '$1 == "0" { print $3; exit }' up.log)/status"
}

[ $# -gt 0 ] || set -- pinecrest list table-alone table tasks-unsliced tasks
for name in "$@"; do
    cd "$(mktemp -d -p "$root")"
    prepare "$name"
    printf '%-15s' "$name"
    start
    for file in *.csv; do driftwood import "${file%.csv}" "$file" > import.log; done
    print_memory; stop; start; print_memory
    if grep -q VIEW app.sql; then
        began=$(date +%s%3N)
        for _ in $(seq 10); do driftwood read v --subject user1 --claim game=game1 > read.log 2>&1 && break; done
        if grep error: read.log; then exit 1; fi
        printf ' %6d ms' $(($(date +%s%3N) - began)); print_memory
    fi
    stop; echo
    rm -rf ./driftwood-cluster ./*.csv
done
