# Prometheus alert rules for gateways that are scraped under the job name "mpdgram".
groups:
  - name: mpdgram
    rules:
      - alert: MpdgramGatewayDown
        expr: up{job="mpdgram"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not answer scrapes.

      - alert: MpdgramUplinkMisses
        expr: >
          rate(mpdgram_datagrams_missed_total[2m])
          / (rate(mpdgram_datagrams_missed_total[2m]) + rate(mpdgram_datagrams_delivered_total[2m]))
          > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the robots' datagrams are lost or late.

      - alert: MpdgramCommandMisses
        expr: >
          rate(mpdgram_datagrams_acknowledged_total[2m])
          / (rate(mpdgram_datagrams_acknowledged_total[2m])
             + rate(mpdgram_datagrams_unknown_total[2m])
             + sum without (reason) (rate(mpdgram_datagrams_refused_total[2m])))
          < 0.99
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of outgoing datagrams are refused or unconfirmed.

      - alert: MpdgramCarrierOutage
        expr: >
          sum without (status) (mpdgram_paths{status=~"failed|lossy|slow"})
          > 5 + 0.2 * sum without (status) (mpdgram_paths)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the paths are faulty.

      - alert: MpdgramSharedBottleneck
        expr: mpdgram_shared_bottleneck_paths > 20
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Many paths share a congested queue, so low-priority traffic is being refused.

      - alert: MpdgramChannelDrops
        expr: rate(mpdgram_channel_dropped_total{reason!="not_lease_holder"}[2m]) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Datagrams are dropped between the gateway and its UDP applications.

      - alert: MpdgramOverloaded
        expr: >
          mpdgram_throttled_connections > 0 or rate(mpdgram_socket_receive_drops_total[2m]) > 1
          or mpdgram_snapshot_age_seconds > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not keep up with its packets.

      - alert: MpdgramDiskFailing
        expr: rate(mpdgram_log_failed_commits_total[2m]) > 0 or mpdgram_log_delay_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk is full or slow, so outcomes are unknown.

      - alert: MpdgramReloadFailed
        expr: mpdgram_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The robots or operators file is invalid, so revocations do not apply.
