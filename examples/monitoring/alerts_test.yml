# Run with: promtool test rules alerts_test.yml
# Every alert must fire for the instance "faulty", and none for "healthy".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{instance="faulty", job="mpdgram"}'
        values: '0+0x10'
      - series: 'up{instance="healthy", job="mpdgram"}'
        values: '1x10'
      - series: 'mpdgram_datagrams_missed_total{instance="faulty"}'
        values: '0+20x10'
      - series: 'mpdgram_datagrams_missed_total{instance="healthy"}'
        values: '0+5x10'
      - series: 'mpdgram_datagrams_delivered_total{instance="faulty"}'
        values: '0+1000x10'
      - series: 'mpdgram_datagrams_delivered_total{instance="healthy"}'
        values: '0+1000x10'
      - series: 'mpdgram_datagrams_acknowledged_total{instance="faulty"}'
        values: '0+1000x10'
      - series: 'mpdgram_datagrams_acknowledged_total{instance="healthy"}'
        values: '0+1000x10'
      - series: 'mpdgram_datagrams_unknown_total{instance="faulty"}'
        values: '0+8x10'
      - series: 'mpdgram_datagrams_unknown_total{instance="healthy"}'
        values: '0+4x10'
      - series: 'mpdgram_datagrams_refused_total{instance="faulty", reason="expired"}'
        values: '0+8x10'
      - series: 'mpdgram_datagrams_refused_total{instance="healthy", reason="expired"}'
        values: '0+4x10'
      - series: 'mpdgram_paths{instance="faulty", status="active"}'
        values: '300x10'
      - series: 'mpdgram_paths{instance="healthy", status="active"}'
        values: '490x10'
      - series: 'mpdgram_paths{instance="faulty", status="failed"}'
        values: '200x10'
      - series: 'mpdgram_paths{instance="healthy", status="failed"}'
        values: '10x10'
      - series: 'mpdgram_shared_bottleneck_paths{instance="faulty"}'
        values: '50x10'
      - series: 'mpdgram_shared_bottleneck_paths{instance="healthy"}'
        values: '2x10'
      - series: 'mpdgram_channel_dropped_total{instance="faulty", reason="expired"}'
        values: '0+600x10'
      - series: 'mpdgram_channel_dropped_total{instance="healthy", reason="expired"}'
        values: '0+0x10'
      - series: 'mpdgram_socket_receive_drops_total{instance="faulty"}'
        values: '0+600x10'
      - series: 'mpdgram_socket_receive_drops_total{instance="healthy"}'
        values: '0+0x10'
      - series: 'mpdgram_log_failed_commits_total{instance="faulty"}'
        values: '0+1x10'
      - series: 'mpdgram_log_failed_commits_total{instance="healthy"}'
        values: '7x10'
      - series: 'mpdgram_reload_failed{instance="faulty"}'
        values: '1x10'
      - series: 'mpdgram_reload_failed{instance="healthy"}'
        values: '0+0x10'
    alert_rule_test:
      - alertname: MpdgramGatewayDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical, job: mpdgram}
            exp_annotations:
              summary: The gateway does not answer scrapes.
      - alertname: MpdgramUplinkMisses
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: More than 1% of the robots' datagrams are lost or late.
      - alertname: MpdgramCommandMisses
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: More than 1% of outgoing datagrams are refused or unconfirmed.
      - alertname: MpdgramCarrierOutage
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: More than a fifth of the paths are faulty.
      - alertname: MpdgramSharedBottleneck
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: Many paths share a congested queue, so low-priority traffic is being refused.
      - alertname: MpdgramChannelDrops
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning, reason: expired}
            exp_annotations:
              summary: Datagrams are dropped between the gateway and its UDP applications.
      - alertname: MpdgramOverloaded
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: critical}
            exp_annotations:
              summary: The gateway does not keep up with its packets.
      - alertname: MpdgramDiskFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The disk is full or slow, so outcomes are unknown.
      - alertname: MpdgramReloadFailed
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: faulty, severity: warning}
            exp_annotations:
              summary: The robots or operators file is invalid, so revocations do not apply.
