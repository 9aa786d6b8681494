# Prometheus rules for one cluster, whose sites are all the targets of the job `septet`.
#
# A hostile site can put anything in its metrics. So each instance gets one voice
# (`max by (instance)`), the zone's figures are medians, and an accusation takes f + 1 sites.
groups:
  - name: septet
    rules:
      - record: septet:faults_tolerated
        expr: floor((count(up{job="septet"}) - 1) / 3)
      - record: septet:serving
        expr: >
          max by (instance) (septet_state{state="serving"}) == bool 1
          or 0 * max by (instance) (up{job="septet"})
      # Without a quorum, a site can still give marked answers.
      - record: septet:answering
        expr: max by (instance) (septet_outage) == 1 or septet:serving
      # A site that cannot vote is a fault, even while it answers queries.
      - record: septet:sound
        expr: septet:serving unless min by (instance) (septet_can_vote) == 0 or 0 * septet:serving
      - record: septet:ended
        expr: count(max by (instance) (septet_withdrawn) == 1) > septet:faults_tolerated
      # Without a quorum no renewal is under way, however far it had come.
      - record: septet:renewal_done:ratio
        expr: >
          quantile(0.5, max by (instance) (septet_renewal_done_ratio))
          unless count(septet:sound == 0) > septet:faults_tolerated
      - record: septet:signature_lifetime_left:ratio
        expr: >
          (quantile(0.5, max by (instance) (septet_earliest_expiry_timestamp_seconds)) - time())
          / quantile(0.5, max by (instance) (septet_signature_lifetime_seconds))

      - alert: SeptetSiteNotServing
        expr: septet:answering == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not serving: run septet status."
      - alert: SeptetAnswersMarked
        expr: septet:answering == 1 and septet:serving == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no quorum, and gives marked answers: run septet status."
      - alert: SeptetDenialsLackSoa
        expr: max by (instance) (septet_denials_lack_soa) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Some resolvers reject the denials of {{ $labels.instance }}: see docs/runbooks/last-sites.md."
      - alert: SeptetSiteCannotVote
        expr: septet:sound == 0 and septet:serving == 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot vote, and counts as a fault: run septet status."
      - alert: SeptetSiteProblem
        expr: max by (instance, kind) (septet_problems) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}: run septet status."
      # Against Prometheus's own clock, at the moment of the scrape. At 10 s a site loses its vote.
      - alert: SeptetClockSkew
        expr: max by (instance) (abs(septet_date_seconds - timestamp(septet_date_seconds))) > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong: see docs/runbooks/wrong-date.md."
      - alert: SeptetLogAheadOfDate
        expr: quantile(0.5, max by (instance) (septet_log_date_seconds)) - time() > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The log is ahead of the date: see docs/runbooks/wrong-date.md."
      - alert: SeptetDateUnconfirmed
        expr: max by (instance) (septet_date_unconfirmed) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} asks whether its date is right: see docs/runbooks/wrong-date.md."
      - alert: SeptetNoFaultToSpare
        expr: count(septet:sound == 0) == septet:faults_tolerated
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "One more fault stops updates: bring a site back."
      - alert: SeptetNoQuorum
        expr: count(septet:sound == 0) > septet:faults_tolerated unless septet:ended
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Updates have stopped: bring sites back, with their folders as they are."
      - alert: SeptetClusterEnded
        expr: septet:ended
        labels: { severity: critical }
        annotations:
          summary: "The survivors have withdrawn, and save no updates: see docs/runbooks/refound.md."
      - alert: SeptetSiteLying
        expr: >
          count by (site) (max by (site, instance) (increase(septet_lies_total[10m])) > 0)
          > scalar(septet:faults_tolerated)
        labels: { severity: critical }
        annotations:
          summary: "Site {{ $labels.site }} was caught lying: keep its log, and recover it cold."
      # A stranger on the path can raise this one, so it accuses nobody.
      - alert: SeptetSiteSuspected
        expr: >
          count by (site) (max by (site, instance) (increase(septet_suspicions_total[10m])) > 0)
          > scalar(septet:faults_tolerated)
        labels: { severity: warning }
        annotations:
          summary: "False data or a flood comes from the address of site {{ $labels.site }}: run septet status."
      - alert: SeptetLinkDown
        expr: >
          max by (site, instance) (septet_site_silent) == 1
          unless on () count(septet:serving == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not hear site {{ $labels.site }}: check the link."
      - alert: SeptetLinkSlow
        expr: >
          septet_site_round_trip_seconds - septet_site_configured_round_trip_seconds
          > ignoring (site) group_left septet_round_trip_tolerance_seconds
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is farther from site {{ $labels.site }} than the table of delays says: check the link."
      # By the log, and not by the site's own word. An hour suits a --refresh of up to 20m.
      - alert: SeptetSiteNotRecovered
        expr: >
          quantile by (site) (0.5, max by (site, instance) (septet_site_incarnation))
          == quantile by (site) (0.5, max by (site, instance) (septet_site_incarnation offset 1h))
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} has kept its keys for an hour: read its site.log."
      - alert: SeptetUpdatesSlow
        expr: >
          quantile(0.5, histogram_quantile(0.99,
            sum by (instance, le) (rate(septet_update_seconds_bucket[5m]))) > 0) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Updates take over a second: see septet_update_stage_seconds."
      - alert: SeptetUpdatesFrozen
        expr: quantile(0.5, max by (instance) (septet_frozen)) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Updates are still frozen: propose a thaw when it is time."
      # Renewal keeps about half of the lifetime in hand.
      - alert: SeptetSignaturesExpiring
        expr: septet:signature_lifetime_left:ratio < 1 / 3 unless septet:renewal_done:ratio < 1
        labels: { severity: critical }
        annotations:
          summary: "Signatures are not being renewed: bring back a quorum, and run septet status."
      - alert: SeptetRenewalCatchingUp
        expr: septet:renewal_done:ratio < 1
        labels: { severity: warning }
        annotations:
          summary: "Old signatures are being renewed, {{ $value | humanizePercentage }} so far: wait."
      # From the guards' --metrics. Only a client can know what the cluster has lost.
      - alert: SeptetRolledBack
        expr: septet_guard_rolled_back == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds the cluster rolled back: keep every disk, and see docs/runbooks/rollback.md."
