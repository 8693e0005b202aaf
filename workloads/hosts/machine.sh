#!/bin/bash
# One machine's steps in a run that run.py has prepared. It reads `settings` and `timetable` beside it.
set -euo pipefail
cd "$(dirname "$0")"
# shellcheck source=/dev/null
source settings
export PATH="$PWD/bin:$PATH"

start_edge() {
    setsid driftwood serve app.sql --cluster edge --edge "$SEAT" --data data --witness witness \
        --listen "$LISTEN" --listen-peers "$LISTEN_PEERS" >>edge.log 2>&1 </dev/null &
    echo $! >edge.pid
    disown
}

start_tool() {
    setsid driftwood-lab attach play --dir tool --start "$start" --settle-s "$SETTLE_S" >>tool.log 2>&1 </dev/null &
    echo $! >tool.pid
    disown
}

# Each program leads a process group, so the tool's real phones get the signal too.
signal() { [ ! -e "$2.pid" ] || kill "-$1" -- "-$(cat "$2.pid")" 2>/dev/null || true; }

await_exit() {
    while [ -e "$1.pid" ] && ps -o stat= -p "$(cat "$1.pid")" | grep -qv Z; do sleep 0.1; done
    rm -f "$1.pid"
}

end_programs() {
    for program in "$@"; do signal KILL "$program"; done
    for program in "$@"; do await_exit "$program"; done
}

sleep_until() { sleep "$(awk -v now="$(date +%s.%N)" "BEGIN { s = $start + $1 - now; print (s > 0 ? s : 0) }")"; }

# Adds (-A) or deletes (-D) rules that drop what this machine sends to these edges' ports for peers.
filter() {
    local action=$1 address
    for address in "${@:2}"; do
        iptables --wait "$action" OUTPUT -p tcp -d "${address%:*}" --dport "${address##*:}" -j DROP
    done
}

# Injects one line of the timetable, and records when it really began and ended.
inject() {
    local number=$1 kind=$2 at_s=$3 until_s=$4 others=("${@:5}") from until
    sleep_until "$at_s"
    [ ! -e destroyed ] || return 0
    from=$(date +%s.%N)
    case $kind in
        partition) filter -A "${others[@]}" ;;
        pause) signal STOP edge ;;
        kill) end_programs edge ;;
        wipe_disk) end_programs edge && rm -rf data witness ;;
        power_loss) end_programs edge tool && rm -rf witness ;;
        destroy) touch destroyed && end_programs edge tool && driftwood-lab attach pack --dir tool && rm -rf data ;;
    esac
    sleep_until "$until_s"
    until=$(date +%s.%N)
    case $kind in
        partition) filter -D "${others[@]}" ;;
        pause) signal CONT edge ;;
        kill | wipe_disk) [ -e destroyed ] || start_edge ;;
        power_loss) [ -e destroyed ] || { start_edge && start_tool; } ;;
    esac
    echo "$number $from $until $(date +%s.%N)" >>results/faults
}

play() {
    local line faults=() fault sampler
    mkdir -p results
    ./sample.py >>results/times &
    sampler=$!
    while read -ra line; do
        inject "${line[@]}" &
        faults+=($!)
    done <timetable
    start_tool
    for fault in "${faults[@]}"; do wait "$fault"; done
    await_exit tool
    kill "$sampler"
    cp tool/history results/
    [ -e destroyed ] || [ ! -e tool/tables ] || cp tool/tables results/
}

case ${1:-} in
    serve) start_edge ;;
    install) driftwood-lab attach install workload.toml --cluster keys --machine "$SEAT" --dir tool "${TERMS[@]}" ;;
    age) driftwood-lab attach age --dir tool ;;
    play) start=${2:?give the Unix time at which the load starts} && play ;;
    stop) end_programs edge tool ;;
    *) echo "usage: $0 serve | install | age | play TIME | stop" >&2 && exit 2 ;;
esac
