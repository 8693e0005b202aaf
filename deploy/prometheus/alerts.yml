# Each alert has a section of its own name in docs/operating/runbooks.md.
groups:
  - name: driftwood
    rules:
      - alert: DriftwoodEdgeDown
        expr: >-
          up{job="driftwood"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operating/runbooks.md#driftwoodedgedown

      - alert: DriftwoodDiskFailing
        expr: >-
          driftwood_disk_ok == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          runbook: docs/operating/runbooks.md#driftwooddiskfailing

      - alert: DriftwoodEdgeNotCaughtUp
        expr: >-
          driftwood_caught_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still catching up, and answers no reads."
          runbook: docs/operating/runbooks.md#driftwoodedgenotcaughtup

      - alert: DriftwoodEdgeBehind
        expr: >-
          driftwood_updates_seen < scalar(max(driftwood_updates_seen offset 1m))
          or driftwood_edits_seen < scalar(max(driftwood_edits_seen offset 1m))
          or max without (relation) (changes(driftwood_digest[4m]) == 0
            and on (relation) changes(driftwood_digest[1m] offset 1m) > 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks writes that another edge had a minute ago."
          runbook: docs/operating/runbooks.md#driftwoodedgebehind

      - alert: DriftwoodReplicasDisagree
        expr: >-
          max by (relation) (driftwood_digest) != min by (relation) (driftwood_digest)
          unless on () max(changes(driftwood_updates_seen[2m]) + changes(driftwood_edits_seen[2m])) > 0
          unless on (relation) changes(driftwood_digest[2m]) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Writes have stopped, and edges still differ in {{ $labels.relation }}."
          runbook: docs/operating/runbooks.md#driftwoodreplicasdisagree

      - alert: DriftwoodWritesNotSafe
        expr: >-
          driftwood_unsafe_batches + driftwood_unsafe_edits > 0 and driftwood_linked_edges == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no other edge, and has the only copy of some writes."
          runbook: docs/operating/runbooks.md#driftwoodwritesnotsafe

      - alert: DriftwoodLedgerShortOfCopies
        expr: >-
          max by (ledger) (driftwood_ledger_silent_keepers + driftwood_ledger_recovering) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Ledger {{ $labels.ledger }} has fewer copies than it should."
          runbook: docs/operating/runbooks.md#driftwoodledgershortofcopies

      - alert: DriftwoodLedgerNotFolding
        expr: >-
          max by (ledger) (driftwood_ledger_folding) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Ledger {{ $labels.ledger }} does not fold, so batches pile up on its keepers and its devices."
          runbook: docs/operating/runbooks.md#driftwoodledgernotfolding

      - alert: DriftwoodLedgerDestroyed
        expr: >-
          max by (ledger) (driftwood_ledger_destroyed) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Ledger {{ $labels.ledger }} has lost all its disks."
          runbook: docs/operating/runbooks.md#driftwoodledgerdestroyed

      - alert: DriftwoodLedgerHidesUpdates
        expr: >-
          min by (ledger) (driftwood_ledger_uncounted) > 0
          or max by (ledger) (driftwood_ledger_lost) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Ledger {{ $labels.ledger }} has published more than its keepers have, which hides later updates."
          runbook: docs/operating/runbooks.md#driftwoodledgerhidesupdates

      - alert: DriftwoodSyncsSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(driftwood_request_seconds_bucket{route="/v1/device/sync"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The slowest 1% of syncs at {{ $labels.instance }} take over a second."
          runbook: docs/operating/runbooks.md#driftwoodsyncsslow

      - alert: DriftwoodEdgeOverloaded
        expr: >-
          sum by (instance) (rate(driftwood_requests_total{route="/v1/device/sync", status="503"}[5m])) > 1
          or sum by (instance) (rate(driftwood_turned_away_connections_total[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps turning devices away."
          runbook: docs/operating/runbooks.md#driftwoodedgeoverloaded

      - alert: DriftwoodViewSuspended
        expr: >-
          driftwood_suspended_views > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has suspended a view, so its devices keep their old rows."
          runbook: docs/operating/runbooks.md#driftwoodviewsuspended

      - alert: DriftwoodExportStalled
        expr: >-
          driftwood_export_waited_seconds > 60
        for: 4m
        labels: { severity: warning }
        annotations:
          summary: "Updates wait for the exporter on {{ $labels.instance }}, and will fill its disk."
          runbook: docs/operating/runbooks.md#driftwoodexportstalled

      - alert: DriftwoodWebhookStalled
        expr: >-
          driftwood_webhook_waited_seconds > 60 or driftwood_webhook_blocked > 0
        for: 4m
        labels: { severity: warning }
        annotations:
          summary: "A webhook has events that wait on {{ $labels.instance }}, or cannot record new ones."
          runbook: docs/operating/runbooks.md#driftwoodwebhookstalled

      - alert: DriftwoodMemoryHigh
        expr: >-
          driftwood_memory_bytes / driftwood_memory_limit_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of the memory that it can have."
          runbook: docs/operating/runbooks.md#driftwoodmemoryhigh

      - alert: DriftwoodRestoreUnfinished
        expr: >-
          max(driftwood_restore_unfinished) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The cluster has been restored, and its keepers' disks grow until that is finished."
          runbook: docs/operating/runbooks.md#driftwoodrestoreunfinished

      - alert: DriftwoodDeviceCloned
        expr: >-
          sum(increase(driftwood_events_total{event="writers_forked"}[1h])) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "Two devices write under one stamp, so some of their updates are not counted."
          runbook: docs/operating/runbooks.md#driftwooddevicecloned
