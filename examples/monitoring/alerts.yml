# Prometheus rules for the gateways of one fleet, which are scraped every 15 s or more often under
# the job name "mpdgram". Each `for` is longer than its expression's window, so that a single
# burst, such as that of a restart, fires nothing.
groups:
  - name: mpdgram
    rules:
      # A gateway that a robot has left without closing its connection reports 0 for it.
      - record: robot:mpdgram_health
        expr: max by (robot) (mpdgram_robot_health)

      # 1 for each robot that some gateway hears.
      - record: robot:mpdgram_online
        expr: group by (robot) (robot:mpdgram_health > 0)

      # 1 for each robot that fell silent in the past hour, instead of closing its connection.
      - record: robot:mpdgram_lost
        expr: >
          group by (robot) (last_over_time(robot:mpdgram_health[1h]) == 0)
          and on (robot) mpdgram_robot_enrolled

      # Whether each path of the online robots works. A robot that connects during an outage does
      # not tell its gateway of the failed path, so the paths of the past hour count too.
      - record: robot_path:mpdgram_usable
        expr: >
          (max by (robot, path) (mpdgram_robot_path_usable)
           or 0 * max by (robot, path) (last_over_time(mpdgram_robot_path_usable[1h])))
          and on (robot) robot:mpdgram_online

      - alert: MpdgramFleetOffline
        expr: count(group by (robot) (mpdgram_robot_enrolled)) unless count(robot:mpdgram_online)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: None of the {{ $value }} enrolled robots is connected.

      - alert: MpdgramRobotsLost
        expr: >
          count(robot:mpdgram_lost) >= 3
          > 0.1 * count(robot:mpdgram_lost or robot:mpdgram_online)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots have fallen silent, and have reached no gateway since."

      # Robots leave a Wi-Fi network in normal operation. Exclude your own such path names here.
      - alert: MpdgramCarrierOutage
        expr: >
          count by (path) (robot_path:mpdgram_usable{path!~"(?i)wi-?fi.*|wlan.*"} == 0) >= 3
          > 0.2 * count by (path) (robot_path:mpdgram_usable)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The path {{ $labels.path }} is faulty on {{ $value }} robots.

      - alert: MpdgramGatewayDown
        expr: up{job="mpdgram"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not answer scrapes.

      # A channel that nobody has read anywhere, such as that of unwatched cameras, is no fault.
      - alert: MpdgramGatewayCannotDeliver
        expr: >
          mpdgram_service_working == 0 and on (service)
          (mpdgram_service_working == 1 or avg_over_time(mpdgram_service_working[1h]) > 0.5)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway's service {{ $labels.service }} fails for most robots that use it.

      - alert: MpdgramUplinkMisses
        expr: >
          rate(mpdgram_datagrams_missed_total[1m])
          / (rate(mpdgram_datagrams_missed_total[1m]) + rate(mpdgram_datagrams_delivered_total[1m]))
          > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the robots' datagrams are lost or late.

      # An unknown outcome is no miss: a robot cannot confirm a delivery into a container.
      - record: instance:mpdgram_commands_refused:rate
        expr: >
          sum without (reason) (rate(mpdgram_commands_refused_total{reason!="not_connected"}[1m]))
      - alert: MpdgramCommandMisses
        expr: >
          (rate(mpdgram_commands_lost_total[1m]) + instance:mpdgram_commands_refused:rate)
          / (rate(mpdgram_commands_sent_total[1m]) + instance:mpdgram_commands_refused:rate)
          > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the datagrams for connected robots are refused, lost or late.

      - alert: MpdgramCommandsUnconfirmed
        expr: sum(mpdgram_stopped_confirming_peers) >= 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} robots have stopped confirming commands. Check their applications
            and disks."

      # A path is flagged only while the queue's delay changes, so the count fluctuates.
      - alert: MpdgramSharedBottleneck
        expr: >
          max_over_time(sum(mpdgram_shared_bottleneck_paths)[4m:]) >= 3 > 0.04 * sum(mpdgram_paths)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Many paths share a congested queue, so low-priority traffic is being refused.

      - alert: MpdgramChannelDrops
        expr: >
          rate(mpdgram_channel_dropped_total{reason!~"not_lease_holder|unconfigured_channel"}[1m])
          > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Datagrams are dropped between the gateway and its applications
            ({{ $labels.reason }}).

      - alert: MpdgramOverloaded
        expr: >
          mpdgram_throttled_connections > 0 or rate(mpdgram_socket_receive_drops_total[1m]) > 1
          or mpdgram_snapshot_age_seconds > 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not keep up with its packets.

      - alert: MpdgramDiskFailing
        expr: rate(mpdgram_log_failed_commits_total[1m]) > 0 or mpdgram_log_delay_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The disk is full or slow, so outcomes are unknown.

      - alert: MpdgramReloadFailed
        expr: mpdgram_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The robots, operators or gateways file is invalid, so revocations do not apply.

      - alert: MpdgramGatewayListBehind
        expr: mpdgram_newer_gateway_list_peers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers have a newer gateway list, and ignore this gateway's."

      - alert: MpdgramGatewayListConflict
        expr: mpdgram_conflicting_gateway_list_peers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} peers have another gateway list with the same version."
