# Prometheus rules for the gateways of one fleet, which are scraped every 15 s or more often under
# the job name "mpdgram". Each `for` is longer than its expression's window, so that a single
# burst, such as that of a restart, fires nothing.
groups:
  - name: mpdgram
    rules:
      # A gateway that a robot has left without closing its connection reports 0 for it.
      - record: robot:mpdgram_health
        expr: max by (robot) (mpdgram_robot_health)

      # Each gateway's labels in the gateway list, also while it is down.
      - record: instance:mpdgram_zone
        expr: >
          group by (instance, region, zone) (mpdgram_zone_info)
          or on (instance) (instance:mpdgram_zone and on (instance) up{job="mpdgram"} == 0)
          or on (instance) group by (instance) (up{job="mpdgram"})
      - record: instance:mpdgram_info
        expr: >
          group by (instance, wire_version) (topk by (instance) (1, mpdgram_info))
          * on (instance) group_left (region, zone) instance:mpdgram_zone

      # 1 for each robot that some gateway hears. It can use only gateways of its `wire_version`.
      - record: robot_instance:mpdgram_online
        expr: >
          group by (robot, instance) (mpdgram_robot_online)
          * on (instance) group_left (wire_version, region, zone) instance:mpdgram_info
      - record: robot:mpdgram_online
        expr: group by (robot) (robot_instance:mpdgram_online)

      # In Unix time: when a gateway heard each robot, and when a robot closed its connection or was
      # revoked. Only the revocation at the last gateway that heard it counts, because the others'
      # did not silence it.
      - record: robot_instance:mpdgram_online_time
        expr: max by (robot, instance) (timestamp(mpdgram_robot_online))
      - record: robot_instance:mpdgram_last_online_time
        expr: max_over_time(robot_instance:mpdgram_online_time[1h])
      - record: robot:mpdgram_last_online_time
        expr: max by (robot) (robot_instance:mpdgram_last_online_time)
      - record: robot:mpdgram_close_time
        expr: >
          max by (robot)
          (timestamp(mpdgram_robot_close_age_seconds) - mpdgram_robot_close_age_seconds
           or timestamp(mpdgram_robot_revoked) and on (robot, instance)
           robot_instance:mpdgram_last_online_time == on (robot) group_left robot:mpdgram_last_online_time)

      # When each robot was last heard that has disappeared in the past hour without closing its
      # connection. The margin of two seconds covers the age of a scrape's samples.
      - record: robot:mpdgram_silence_time
        expr: >
          robot:mpdgram_last_online_time
          unless robot:mpdgram_online
          unless max_over_time(robot:mpdgram_close_time[1h]) + 2 >= robot:mpdgram_last_online_time

      # 1 for each of them that is still enrolled. Unless /metrics/enrolled is scraped, that is assumed.
      - record: robot:mpdgram_lost
        expr: >
          group by (robot) (robot:mpdgram_silence_time and on (robot) mpdgram_robot_enrolled
                            or robot:mpdgram_silence_time unless on () mpdgram_robot_enrolled)

      # The paths that the gateways report. A `device` pattern names its paths NAME/INTERFACE, and
      # `carrier` is the NAME.
      - record: robot_carrier_path:mpdgram_usable
        expr: >
          label_replace(
            max by (robot, path)
              (mpdgram_robot_path_usable and on (robot, instance) robot_instance:mpdgram_online),
            "carrier", "$1", "path", "([^/]*).*")
      - record: robot_carrier:mpdgram_usable_paths
        expr: sum by (robot, carrier) (robot_carrier_path:mpdgram_usable)

      # Whether each path of the online robots works. A robot names its failed paths, but not the
      # vanished interfaces of a pattern, so those of the past hour count unless others replace them.
      - record: robot_path:mpdgram_usable
        expr: >
          robot_carrier_path:mpdgram_usable
          or 0 * last_over_time(robot_carrier_path:mpdgram_usable{path=~".+/.+"}[1h])
          and on (robot, carrier) robot_carrier:mpdgram_usable_paths
          < max_over_time(robot_carrier:mpdgram_usable_paths[1h])

      # Robots leave a Wi-Fi network in normal operation. Exclude your own such path names here.
      - record: robot_path:mpdgram_monitored
        expr: robot_path:mpdgram_usable{path!~"(?i)(.*/)?(wi-?fi|wlan).*"}

      # The same by NAME alone, because interface names can differ from robot to robot.
      - record: robot_carrier:mpdgram_usable
        expr: >
          label_replace(min by (robot, carrier) (robot_path:mpdgram_monitored),
                        "path", "$1", "carrier", "(.*)")

      - alert: MpdgramFleetOffline
        expr: count(up{job="mpdgram"} == 1) unless count(robot:mpdgram_online)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No robot is connected to any of the {{ $value }} gateways that answer.

      - alert: MpdgramRobotsLost
        expr: >
          count(robot:mpdgram_lost) >= 3
          > 0.1 * count(robot:mpdgram_lost or robot:mpdgram_online)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots have fallen silent, and have reached no gateway since."

      - alert: MpdgramCarrierOutage
        expr: >
          count by (path) (robot_path:mpdgram_monitored == 0) >= 3
          > 0.2 * count by (path) (robot_path:mpdgram_monitored)
          or count by (path) (robot_carrier:mpdgram_usable == 0) >= 3
          > 0.2 * count by (path) (robot_carrier:mpdgram_usable)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The path {{ $labels.path }} is faulty on {{ $value }} robots.

      - alert: MpdgramGatewayDown
        expr: (up{job="mpdgram"} == 0) * on (instance) group_left (region, zone) instance:mpdgram_zone
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not answer scrapes.

      - alert: MpdgramZoneDown
        expr: >
          count by (region, zone) (instance:mpdgram_zone{zone!=""})
          unless count by (region, zone) (instance:mpdgram_zone and on (instance) up{job="mpdgram"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: None of the {{ $value }} gateways of zone {{ $labels.zone }} answers scrapes.

      - record: zone:mpdgram_load
        expr: >
          sum by (region, zone, resource)
          (mpdgram_load * on (instance) group_left (region, zone) instance:mpdgram_zone)
      - record: zone:mpdgram_capacity
        expr: >
          sum by (region, zone, resource)
          (mpdgram_capacity * on (instance) group_left (region, zone) instance:mpdgram_zone)

      # The share of their capacity that the other gateways would need if the zone were lost: those
      # of its region, or if that has no others, those of the whole fleet.
      - record: zone:mpdgram_load_after_loss:ratio
        expr: >
          sum by (region, resource) (zone:mpdgram_load) / ignoring (zone) group_right ()
          (sum by (region, resource) (zone:mpdgram_capacity)
           - ignoring (zone) group_right () zone:mpdgram_capacity{zone!=""} > 0)
          or sum by (resource) (zone:mpdgram_load) / on (resource) group_right ()
          (sum by (resource) (zone:mpdgram_capacity)
           - on (resource) group_right () zone:mpdgram_capacity{zone!=""} > 0)

      # Nearer to their capacity, the survivors' own robots suffer during the failover.
      - alert: MpdgramZoneCapacityLow
        expr: zone:mpdgram_load_after_loss:ratio > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Without zone {{ $labels.zone }}, the other gateways would need
            {{ $value | humanizePercentage }} of their {{ $labels.resource }}.

      # The balance gives an empty gateway some of its region's robots of weight 1 in half a minute.
      # Whatever their weights, the robots also query the gateways' lists in turn, which counts if
      # the answers arrive. Each robot reaches 30 gateways in 10 minutes, so more gateways need as
      # many robots.
      - alert: MpdgramGatewayUnreachable
        expr: >
          (up{job="mpdgram"} == 1) * on (instance) group_left (region, zone) instance:mpdgram_zone
          unless on (instance) robot_instance:mpdgram_online
          unless on (instance) rate(mpdgram_robot_uplink_bytes_total[1m]) > 0
          unless on (instance) ALERTS{alertname="MpdgramGatewayCannotDeliver"}
          and on (instance)
          (instance:mpdgram_info and on (wire_version, region) count by (instance, wire_version, region)
             (robot_instance:mpdgram_online
              unless on (robot) (mpdgram_robot_weight or mpdgram_robot_driven)) >= 2
           or mpdgram_info and on (wire_version) count by (wire_version)
             (robot_instance:mpdgram_online
              and on (robot) robot:mpdgram_online offset 10m)
             >= scalar(clamp_min(count(up{job="mpdgram"}) > 30, 2) or vector(2))
           and on (instance) changes(mpdgram_list_queries_total[10m]) == 0
           and on (instance) mpdgram_list_queries_total offset 10m)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The gateway answers scrapes, but no robot reaches it.

      # A restart makes a gateway forget which services it expects, so a firing alert preserves that.
      - record: service:mpdgram_alerted
        expr: >
          group by (service)
          (last_over_time(ALERTS{alertname="MpdgramGatewayCannotDeliver", alertstate="firing"}[1h]))
          and on (service)
          (last_over_time(mpdgram_service_expected[1h]) or last_over_time(service:mpdgram_alerted[1h]))

      # A channel that nobody has read anywhere, such as that of unwatched cameras, is no fault, and
      # neither is one on which no robot sends. The last line keeps the alert firing after the time
      # in which the service worked has left the window.
      - alert: MpdgramGatewayCannotDeliver
        expr: >
          mpdgram_service_working == 0
          and on (service) (mpdgram_service_used or mpdgram_service_expected)
          and on (service)
          (mpdgram_service_working == 1 or avg_over_time(mpdgram_service_working[1h]) > 0.5
           or service:mpdgram_alerted)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway's service {{ $labels.service }} fails for most robots that use it.

      # A robot refuses a datagram that would be late. Other refusals are backpressure.
      - record: instance:mpdgram_uplink_missed:rate
        expr: >
          rate(mpdgram_datagrams_missed_total[1m]) + sum without (reason)
          (rate(mpdgram_uplink_refused_total{reason="paths_too_slow"}[1m]))
      - record: instance:mpdgram_uplink_missed:ratio
        expr: >
          instance:mpdgram_uplink_missed:rate
          / (instance:mpdgram_uplink_missed:rate + rate(mpdgram_datagrams_arrived_total[1m]))
      - alert: MpdgramUplinkMisses
        expr: instance:mpdgram_uplink_missed:ratio > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the robots' datagrams are lost or late.

      # An unknown outcome is no miss: its cause may be the application or the disk of one robot.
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

      # A path is flagged only while its queue stands, so the count fluctuates under bursts.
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
          or rate(mpdgram_overload_discards_total[1m]) > 1 or mpdgram_snapshot_age_seconds > 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway does not keep up with its packets.

      - alert: MpdgramDiskFailing
        expr: >
          mpdgram_log_failing == 1 or rate(mpdgram_log_failed_commits_total[1m]) > 0
          or mpdgram_log_delay_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The disk is full or slow, so outcomes are unknown.

      - alert: MpdgramStateNotSaved
        expr: mpdgram_state_failing == 1 unless mpdgram_log_failing == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A file other than the log cannot be written. The status names it.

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
