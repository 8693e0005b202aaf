# promtool test rules alerts.test.yml
# Edge `a` is well, and must raise nothing. Edge `b` has every trouble.
rule_files: [alerts.yml]

tests:
  - name: each alert fires for the edge or ledger in trouble, and for no other
    interval: 1m
    input_series:
      - { series: 'up{job="driftwood", instance="a"}', values: 1x20 }
      - { series: 'up{job="driftwood", instance="b"}', values: 0x20 }
      - { series: 'driftwood_disk_ok{instance="a"}', values: 1x20 }
      - { series: 'driftwood_disk_ok{instance="b"}', values: 0x20 }
      - { series: 'driftwood_caught_up{instance="a"}', values: 0 1x19 }
      - { series: 'driftwood_caught_up{instance="b"}', values: 0x20 }
      - { series: 'driftwood_updates_seen{instance="a"}', values: 0+100x20 }
      - { series: 'driftwood_updates_seen{instance="b"}', values: 0+50x20 }
      - { series: 'driftwood_edits_seen{instance="a"}', values: 5x20 }
      - { series: 'driftwood_edits_seen{instance="b"}', values: 5x20 }
      - { series: 'driftwood_suspended_views{instance="a"}', values: 0x20 }
      - { series: 'driftwood_suspended_views{instance="b"}', values: 1x20 }
      - { series: 'driftwood_export_waited_seconds{instance="a"}', values: 2x20 }
      - { series: 'driftwood_export_waited_seconds{instance="b"}', values: 0+60x20 }
      - { series: 'driftwood_webhook_waited_seconds{instance="a"}', values: 2x20 }
      - { series: 'driftwood_webhook_waited_seconds{instance="b"}', values: 0+60x20 }
      - { series: 'driftwood_webhook_blocked{instance="c"}', values: 0x20 }
      - { series: 'driftwood_webhook_blocked{instance="a"}', values: 1x20 }
      - { series: 'driftwood_memory_bytes{instance="a"}', values: 700x20 }
      - { series: 'driftwood_memory_bytes{instance="b"}', values: 900x20 }
      - { series: 'driftwood_memory_limit_bytes{instance="a"}', values: 1000x20 }
      - { series: 'driftwood_memory_limit_bytes{instance="b"}', values: 1000x20 }
      # They differ, but writes go on.
      - { series: 'driftwood_digest{instance="a", relation="ads"}', values: 1x20 }
      - { series: 'driftwood_digest{instance="b", relation="ads"}', values: 2x20 }
      - { series: 'driftwood_unsafe_batches{instance="a"}', values: 3x20 }
      - { series: 'driftwood_unsafe_batches{instance="b"}', values: 3x20 }
      - { series: 'driftwood_unsafe_edits{instance="a"}', values: 0x20 }
      - { series: 'driftwood_unsafe_edits{instance="b"}', values: 0x20 }
      - { series: 'driftwood_linked_edges{instance="a"}', values: 2x20 }
      - { series: 'driftwood_linked_edges{instance="b"}', values: 0x20 }
      - { series: 'driftwood_ledger_silent_keepers{instance="a", ledger="0"}', values: 0x20 }
      - { series: 'driftwood_ledger_silent_keepers{instance="b", ledger="1"}', values: 2x20 }
      - { series: 'driftwood_ledger_recovering{instance="a", ledger="0"}', values: 0x20 }
      - { series: 'driftwood_ledger_recovering{instance="b", ledger="1"}', values: 0x20 }
      - { series: 'driftwood_ledger_folding{instance="a", ledger="0"}', values: 1x20 }
      - { series: 'driftwood_ledger_folding{instance="b", ledger="1"}', values: 0x20 }
      - { series: 'driftwood_ledger_destroyed{instance="a", ledger="0"}', values: 0x20 }
      - { series: 'driftwood_ledger_destroyed{instance="b", ledger="1"}', values: 1x20 }
      - { series: 'driftwood_ledger_uncounted{instance="a", ledger="0"}', values: 0x20 }
      - { series: 'driftwood_ledger_uncounted{instance="b", ledger="1"}', values: 9x20 }
      - { series: 'driftwood_request_seconds_bucket{instance="a", route="/v1/device/sync", le="0.5"}', values: 0+60x20 }
      - { series: 'driftwood_request_seconds_bucket{instance="a", route="/v1/device/sync", le="+Inf"}', values: 0+60x20 }
      - { series: 'driftwood_request_seconds_bucket{instance="b", route="/v1/device/sync", le="2"}', values: 0+30x20 }
      - { series: 'driftwood_request_seconds_bucket{instance="b", route="/v1/device/sync", le="+Inf"}', values: 0+60x20 }
      - { series: 'driftwood_turned_away_connections_total{instance="a"}', values: 0+6x20 }
      - { series: 'driftwood_turned_away_connections_total{instance="b"}', values: 0+600x20 }
      - { series: 'driftwood_events_total{instance="b", event="writers_forked"}', values: 0x10 1x10 }
    promql_expr_test:
      - expr: count by (alertname, instance, ledger) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="DriftwoodEdgeDown", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodDiskFailing", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodEdgeNotCaughtUp", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodEdgeBehind", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodWritesNotSafe", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodLedgerShortOfCopies", ledger="1"}' }
          - { value: 1, labels: '{alertname="DriftwoodLedgerNotFolding", ledger="1"}' }
          - { value: 1, labels: '{alertname="DriftwoodLedgerDestroyed", ledger="1"}' }
          - { value: 1, labels: '{alertname="DriftwoodLedgerHidesUpdates", ledger="1"}' }
          - { value: 1, labels: '{alertname="DriftwoodSyncsSlow", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodEdgeOverloaded", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodDeviceCloned"}' }
          - { value: 1, labels: '{alertname="DriftwoodViewSuspended", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodExportStalled", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodWebhookStalled", instance="a"}' }
          - { value: 1, labels: '{alertname="DriftwoodWebhookStalled", instance="b"}' }
          - { value: 1, labels: '{alertname="DriftwoodMemoryHigh", instance="b"}' }

  - name: a restore that nobody finishes raises one alert, until somebody does
    interval: 1m
    input_series:
      - { series: 'driftwood_restore_unfinished{instance="a"}', values: 1x20 0x10 }
      - { series: 'driftwood_restore_unfinished{instance="b"}', values: 1x20 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="DriftwoodRestoreUnfinished"}' }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: offers move only digests, so an edge whose digest stands still is behind
    interval: 15s
    input_series:
      - { series: 'driftwood_updates_seen{instance="a"}', values: 0x40 }
      - { series: 'driftwood_edits_seen{instance="a"}', values: 0x40 }
      - { series: 'driftwood_digest{instance="a", relation="best"}', values: 1+1x40 }
      - { series: 'driftwood_digest{instance="b", relation="best"}', values: 2+1x40 }
      - { series: 'driftwood_digest{instance="c", relation="best"}', values: 1x40 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="DriftwoodEdgeBehind", instance="c"}' }

  - name: edges that differ once writes have stopped disagree
    interval: 1m
    input_series:
      - { series: 'driftwood_updates_seen{instance="a"}', values: 7x10 }
      - { series: 'driftwood_edits_seen{instance="a"}', values: 5x10 }
      - { series: 'driftwood_digest{instance="a", relation="ads"}', values: 1x10 }
      - { series: 'driftwood_digest{instance="b", relation="ads"}', values: 2x10 }
      - { series: 'driftwood_digest{instance="a", relation="contracts"}', values: 3x10 }
      - { series: 'driftwood_digest{instance="b", relation="contracts"}', values: 3x10 }
    promql_expr_test:
      - expr: count by (alertname, relation) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { value: 1, labels: '{alertname="DriftwoodReplicasDisagree", relation="ads"}' }
