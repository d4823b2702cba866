# Prometheus alert rules. They expect the acceptors of one cluster under job="keelwright".
# Each "runbook" is a section of docs/guides/runbook.md, but "monitoring" is in docs/guides/operating.md.
groups:
  - name: keelwright
    rules:
      - alert: KeelwrightNoMajority
        # A group that is wholly down has no series, so the other groups say that it is active or retiring.
        expr: |
          max by (group) (keelwright_serving) == 0
          or (max by (group) (label_replace(keelwright_group_stage, "group", "$1", "of", "(.*)")) > 0 < 3) unless on (group) keelwright_serving
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No acceptor of group {{ $labels.group }} is serving. Its undecided transactions keep their locks."
          runbook: a-lost-majority

      - alert: KeelwrightClusterSilent
        expr: absent(up{job="keelwright"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No acceptor can be scraped."
          runbook: a-lost-majority

      - alert: KeelwrightTransactionStuck
        # With a majority, none outlives the vote deadline by much: promise P4 allows five seconds.
        expr: keelwright_oldest_undecided_seconds > 5
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} has had a transaction undecided for {{ $value | humanizeDuration }}. Run `keelwright pending`."
          runbook: a-lost-majority

      - alert: KeelwrightDiskFailed
        expr: keelwright_disk_working == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} cannot write to its disk, and is in no quorum."
          runbook: a-lost-disk

      - alert: KeelwrightDiskFilling
        expr: predict_linear(keelwright_disk_spare_bytes[15m], 4 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} will be out of space within four hours, and new transactions may then be refused."
          runbook: an-acceptor-that-stays-away

      - alert: KeelwrightAcceptorUnreachable
        expr: min by (peer) (keelwright_peer_reachable) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Acceptor {{ $labels.peer }} is down or cut off from a peer, so its group has one failure less to spare."
          runbook: a-lost-disk

      - alert: KeelwrightSeatEmpty
        expr: min by (group) (keelwright_empty_seats and keelwright_serving == 1) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A seat of group {{ $labels.group }} is empty, and no spare has taken it. `keelwright status` says why."
          runbook: a-lost-disk

      - alert: KeelwrightSeatBeingFilled
        expr: keelwright_filling_seat == 1
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} has a new disk, and is copying from its group. Replace no other disk."
          runbook: a-lost-disk

      - alert: KeelwrightNoSpareLeft
        expr: max by (group) (keelwright_spares) == 0 and max by (group) (max_over_time(keelwright_spares[1d])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} had a spare, and now has none that it can use. Bring back the machine that has gone, or add one."
          runbook: a-lost-disk

      - alert: KeelwrightCatchingUp
        expr: keelwright_missing_lists > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} still lacks {{ $value }} closed lists. Replace no other disk."
          runbook: a-lost-disk

      - alert: KeelwrightServiceDown
        expr: max by (participant) (keelwright_service_connected) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No acceptor can reach {{ $labels.participant }}, so its transactions are refused."
          runbook: a-stuck-participant

      - alert: KeelwrightStoreFailing
        expr: max by (participant) (keelwright_service_store_failing) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The store of {{ $labels.participant }} takes no work. `keelwright status` says why."
          runbook: a-stuck-participant

      - alert: KeelwrightServiceSlow
        expr: max by (participant) (keelwright_service_latency_seconds and keelwright_service_in_flight > 0) > 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.participant }} takes {{ $value | humanizeDuration }} to vote."
          runbook: a-stuck-participant

      - alert: KeelwrightTransactionsFailing
        # A service's "no" and a lock conflict are ordinary business.
        expr: |
          sum(rate(keelwright_aborts_total{cause!~"declined|conflict"}[5m])) + sum(rate(keelwright_refusals_total[5m]))
            > 0.01 * sum(rate(keelwright_commits_total[5m]))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than one transaction in a hundred is refused, or aborted by a fault."
          runbook: a-stuck-participant

      - alert: KeelwrightTriesFailing
        # These never reach a coordinator, so the last alert does not see them.
        expr: |
          sum by (participant, cause) (rate(keelwright_failed_tries_total{cause!~"declined|conflict"}[5m]))
            > 0.01 * scalar(sum(rate(keelwright_commits_total[5m])))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More than one try in a hundred fails before it is submitted ({{ $labels.participant }}: {{ $labels.cause }}). Run `keelwright why --outcome aborted`."
          runbook: a-stuck-participant

      - alert: KeelwrightPartNotApplied
        expr: max by (participant) (keelwright_service_oldest_unapplied_seconds) > 10
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.participant }} has held a decided part and its locks for {{ $value | humanizeDuration }}. `keelwright pending` lists it, and the service's log has its store's error."
          runbook: a-stuck-participant

      - alert: KeelwrightCannotConnect
        expr: max(keelwright_cannot_connect) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A process keeps being turned away. `keelwright status` says which, and why."
          runbook: monitoring

      - alert: KeelwrightDiskSlow
        expr: histogram_quantile(0.99, sum by (acceptor, le) (rate(keelwright_sync_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One in a hundred of acceptor {{ $labels.acceptor }}'s syncs takes {{ $value | humanizeDuration }}."
          runbook: a-lost-disk

      - alert: KeelwrightStrangers
        expr: rate(keelwright_link_handshake_failures_total[5m]) > 1 or rate(keelwright_link_rejects_total[5m]) > 100
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Acceptor {{ $labels.acceptor }} keeps rejecting handshakes or packets: a wrong credential, or an attack."
          runbook: monitoring

      - alert: KeelwrightCredentialRationed
        expr: sum by (acceptor) (rate(keelwright_rejections_total{reason=~"sessions|backlogs|packets|submissions|recoveries|lookups|reports|claims"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A credential keeps going beyond its share of acceptor {{ $labels.acceptor }}. Run `keelwright status`, and read the acceptor's log."
          runbook: monitoring

      - alert: KeelwrightServiceNotSettling
        expr: max by (participant) (keelwright_service_kept_lists) > 4096
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} closed lists are kept past retention for {{ $labels.participant }}. At 65,536 its transactions are refused."
          runbook: a-stuck-participant
