# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one acceptor down is a ticket, and two are a page
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x8}
      - {series: 'keelwright_serving{acceptor="0", group="0"}', values: 1 1 1 1 1 0 0 0 0}
      - {series: 'keelwright_serving{acceptor="1", group="0"}', values: 1 1 1 1 1 stale}
      - {series: 'keelwright_serving{acceptor="16", group="1"}', values: 1x8}
      - {series: 'keelwright_peer_reachable{acceptor="0", group="0", peer="2"}', values: 1 0 0 0 0 0 0 0 0}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KeelwrightAcceptorUnreachable", severity="ticket"}', value: 1}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KeelwrightNoMajority", group="0"}', value: 1}

  - name: an empty seat, one that is being filled and the last spare are each a ticket
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x20}
      - {series: 'keelwright_serving{acceptor="0", group="0"}', values: 1x20}
      - {series: 'keelwright_empty_seats{acceptor="0", group="0"}', values: 0 1 1 1 0x16}
      - {series: 'keelwright_spares{acceptor="0", group="0"}', values: 0 0 0 1 0x16}
      - {series: 'keelwright_filling_seat{acceptor="1", group="0"}', values: 0 0 0 0 1 1 0x14}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 3m, exp_samples: [{labels: '{alertname="KeelwrightSeatEmpty"}', value: 1}]}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: '{alertname="KeelwrightSeatBeingFilled"}', value: 1}]}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 16m, exp_samples: [{labels: '{alertname="KeelwrightNoSpareLeft"}', value: 1}]}

  - name: a whole group that is down is a page, unless it is joining or has retired
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x8}
      - {series: 'keelwright_serving{acceptor="16", group="1"}', values: 1 1 1 stale}
      - {series: 'keelwright_serving{acceptor="32", group="2"}', values: 1x8}
      - {series: 'keelwright_group_stage{acceptor="32", group="2", of="0"}', values: 3x8}
      - {series: 'keelwright_group_stage{acceptor="32", group="2", of="1"}', values: 2x8}
      - {series: 'keelwright_group_stage{acceptor="32", group="2", of="2"}', values: 1x8}
      - {series: 'keelwright_group_stage{acceptor="32", group="2", of="3"}', values: 0x8}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KeelwrightNoMajority", group="1"}', value: 1}

  - name: a connected service whose store takes no work is a page
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x4}
      - {series: 'keelwright_service_connected{participant="yard"}', values: 1x4}
      - {series: 'keelwright_service_store_failing{participant="yard"}', values: 0 1 1 1}
    promql_expr_test:
      - expr: count by (alertname, participant) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelwrightStoreFailing", participant="yard"}', value: 1}

  - name: declining is no failure, and timing out is
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x40}
      - {series: keelwright_commits_total, values: 0+1000x40}
      - {series: 'keelwright_refusals_total{cause="busy"}', values: 0x40}
      - {series: 'keelwright_aborts_total{cause="declined"}', values: 0+500x40}
      - {series: 'keelwright_aborts_total{cause="timeout"}', values: 0x20 50+50x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeelwrightTransactionsFailing"}', value: 1}

  - name: a credential beyond its share, and a service that does not settle, are tickets
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x40}
      - {series: 'keelwright_rejections_total{acceptor="0", reason="revoked"}', values: 0+1000x40}
      - {series: 'keelwright_rejections_total{acceptor="0", reason="recoveries"}', values: 0x20 1000+1000x19}
      - {series: 'keelwright_service_kept_lists{participant="yard"}', values: 300x20 5000x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeelwrightCredentialRationed"}', value: 1}
          - {labels: '{alertname="KeelwrightServiceNotSettling"}', value: 1}

  - name: a disk that fills at the peak rate is a page, hours ahead
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x60}
      - {series: 'keelwright_disk_spare_bytes{acceptor="0"}', values: 15000000000x20 14920000000-80000000x39}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="KeelwrightDiskFilling"}', value: 1}

  - name: tries that fail in a handler, a part that is not applied and a refused credential are each noticed
    interval: 1m
    input_series:
      - {series: 'up{job="keelwright", instance="a"}', values: 1x40}
      - {series: keelwright_commits_total, values: 0x40}
      - {series: 'keelwright_failed_tries_total{participant="yard", cause="declined"}', values: 0+500x40}
      - {series: 'keelwright_failed_tries_total{participant="yard", cause="failed"}', values: 0x20 50+50x19}
      - {series: 'keelwright_service_oldest_unapplied_seconds{participant="yard"}', values: 1x20 60+60x19}
      - {series: keelwright_cannot_connect, values: 0x20 1x19}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeelwrightTriesFailing"}', value: 1}
          - {labels: '{alertname="KeelwrightPartNotApplied"}', value: 1}
          - {labels: '{alertname="KeelwrightCannotConnect"}', value: 1}
