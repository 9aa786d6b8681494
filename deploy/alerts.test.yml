# For `promtool test rules`. Four sites, of which d is hostile.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: one site stops serving, and then another vanishes
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x90 }
      - { series: 'up{job="septet",instance="b"}', values: 1x90 }
      - { series: 'up{job="septet",instance="c"}', values: 1x90 }
      - { series: 'up{job="septet",instance="d"}', values: 1x90 }
      - { series: 'septet_state{job="septet",state="serving",instance="a"}', values: 1x9 0x80 }
      - { series: 'septet_state{job="septet",state="serving",instance="b"}', values: 1x19 stale }
      - { series: 'septet_state{job="septet",state="serving",instance="c"}', values: 1x90 }
      - { series: 'septet_state{job="septet",state="serving",instance="d"}', values: 1x90 }
      - { series: 'septet_site_silent{job="septet",site="3",instance="b"}', values: 1x19 }
    alert_rule_test:
      - eval_time: 8m
        alertname: SeptetSiteNotServing
      - eval_time: 8m
        alertname: SeptetLinkDown
        exp_alerts:
          - exp_labels: { severity: warning, instance: "b", site: "3" }
            exp_annotations:
              summary: "b does not hear site 3: check the link."
      - eval_time: 15m
        alertname: SeptetLinkDown
      - eval_time: 15m
        alertname: SeptetSiteNotServing
        exp_alerts:
          - exp_labels: { severity: warning, instance: "a" }
            exp_annotations:
              summary: "a is not serving: run septet status."
      - eval_time: 15m
        alertname: SeptetNoFaultToSpare
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "One more fault stops updates: bring a site back."
      - eval_time: 15m
        alertname: SeptetNoQuorum
      - eval_time: 25m
        alertname: SeptetNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Updates have stopped: bring sites back, with their folders as they are."

  - name: one clock is wrong, one site waits for its administrator, and then the log leaps ahead
    interval: 1m
    input_series:
      - { series: 'septet_date_seconds{job="septet",instance="a"}', values: 0+60x30 }
      - { series: 'septet_date_seconds{job="septet",instance="b"}', values: 15+60x30 }
      - { series: 'septet_date_unconfirmed{job="septet",instance="c"}', values: 1x30 }
      - { series: 'septet_log_date_seconds{job="septet",instance="a"}', values: 0+60x9 90000x20 }
      - { series: 'septet_log_date_seconds{job="septet",instance="b"}', values: 0+60x9 90000x20 }
      - { series: 'septet_log_date_seconds{job="septet",instance="c"}', values: 0+60x9 90000x20 }
      - { series: 'septet_log_date_seconds{job="septet",instance="d"}', values: 90000x30 }
    alert_rule_test:
      - eval_time: 5m
        alertname: SeptetClockSkew
        exp_alerts:
          - exp_labels: { severity: warning, instance: "b" }
            exp_annotations:
              summary: "The clock of b is wrong: see docs/runbooks/wrong-date.md."
      - eval_time: 5m
        alertname: SeptetDateUnconfirmed
        exp_alerts:
          - exp_labels: { severity: warning, instance: "c" }
            exp_annotations:
              summary: "c asks whether its date is right: see docs/runbooks/wrong-date.md."
      - eval_time: 5m
        alertname: SeptetLogAheadOfDate
      - eval_time: 15m
        alertname: SeptetLogAheadOfDate
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The log is ahead of the date: see docs/runbooks/wrong-date.md."

  - name: a site that serves but cannot vote is a fault, and a problem has its kind
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x30 }
      - { series: 'up{job="septet",instance="b"}', values: 1x30 }
      - { series: 'up{job="septet",instance="c"}', values: 1x30 }
      - { series: 'up{job="septet",instance="d"}', values: 1x30 }
      - { series: 'septet_state{job="septet",state="serving",instance="a"}', values: 1x30 }
      - { series: 'septet_state{job="septet",state="serving",instance="b"}', values: 1x30 }
      - { series: 'septet_state{job="septet",state="serving",instance="c"}', values: 1x30 }
      - { series: 'septet_state{job="septet",state="serving",instance="d"}', values: 1x30 }
      - { series: 'septet_can_vote{job="septet",instance="a"}', values: 1x9 0x20 }
      - { series: 'septet_problems{job="septet",kind="damaged-file",instance="b"}', values: 0x9 2x20 }
    alert_rule_test:
      - { eval_time: 8m, alertname: SeptetNoFaultToSpare }
      - { eval_time: 8m, alertname: SeptetSiteProblem }
      - { eval_time: 15m, alertname: SeptetSiteNotServing }
      - eval_time: 15m
        alertname: SeptetSiteCannotVote
        exp_alerts:
          - exp_labels: { severity: warning, instance: "a" }
            exp_annotations:
              summary: "a cannot vote, and counts as a fault: run septet status."
      - eval_time: 15m
        alertname: SeptetNoFaultToSpare
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "One more fault stops updates: bring a site back."
      - eval_time: 15m
        alertname: SeptetSiteProblem
        exp_alerts:
          - exp_labels: { severity: warning, instance: "b", kind: "damaged-file" }
            exp_annotations:
              summary: "b reports damaged-file: run septet status."

  - name: it takes two sites to accuse one, however many series one sends
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x90 }
      - { series: 'up{job="septet",instance="b"}', values: 1x90 }
      - { series: 'up{job="septet",instance="c"}', values: 1x90 }
      - { series: 'up{job="septet",instance="d"}', values: 1x90 }
      - { series: 'septet_lies_total{job="septet",site="1",instance="d"}', values: 0+1x90 }
      - { series: 'septet_lies_total{job="septet",site="1",instance="d",again="1"}', values: 0+1x90 }
      - { series: 'septet_lies_total{job="septet",site="4",instance="a"}', values: 0x9 1x80 }
      - { series: 'septet_lies_total{job="septet",site="4",instance="b"}', values: 0x9 1x80 }
      - { series: 'septet_suspicions_total{job="septet",site="2",instance="a"}', values: 0+1x90 }
      - { series: 'septet_suspicions_total{job="septet",site="2",instance="c"}', values: 0x9 1x80 }
    alert_rule_test:
      - eval_time: 5m
        alertname: SeptetSiteSuspected
      - eval_time: 12m
        alertname: SeptetSiteSuspected
        exp_alerts:
          - exp_labels: { severity: warning, site: "2" }
            exp_annotations:
              summary: "False data or a flood comes from the address of site 2: run septet status."
      - eval_time: 5m
        alertname: SeptetSiteLying
      - eval_time: 12m
        alertname: SeptetSiteLying
        exp_alerts:
          - exp_labels: { severity: critical, site: "4" }
            exp_annotations:
              summary: "Site 4 was caught lying: keep its log, and recover it cold."

  - name: the brake raises an alarm at once, and one site cannot
    interval: 1m
    input_series:
      - { series: 'septet_braked_keys{job="septet",instance="a"}', values: 0x9 2x9 }
      - { series: 'septet_braked_keys{job="septet",instance="b"}', values: 0x9 2x9 }
      - { series: 'septet_braked_keys{job="septet",instance="d"}', values: 9x9 0x9 }
    alert_rule_test:
      - eval_time: 5m
        alertname: SeptetDeletionBrake
      - eval_time: 11m
        alertname: SeptetDeletionBrake
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The brake has refused a key's deletions: run septet status, and see docs/registry.md."

  - name: so does a mass change
    interval: 1m
    input_series:
      - { series: 'septet_mass_changing_keys{job="septet",instance="a"}', values: 0x9 1x9 }
      - { series: 'septet_mass_changing_keys{job="septet",instance="b"}', values: 0x9 1x9 }
      - { series: 'septet_mass_changing_keys{job="septet",instance="d"}', values: 9x9 0x9 }
    alert_rule_test:
      - eval_time: 5m
        alertname: SeptetMassChange
      - eval_time: 11m
        alertname: SeptetMassChange
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "A key has made or tried a mass change: run septet status, and see docs/registry.md."

  - name: one site can neither raise an alarm about the zone nor silence it
    interval: 1m
    input_series:
      - { series: 'septet_earliest_expiry_timestamp_seconds{job="septet",instance="a"}', values: 3000x90 }
      - { series: 'septet_signature_lifetime_seconds{job="septet",instance="a"}', values: 6000x90 }
      - { series: 'septet_frozen{job="septet",instance="a"}', values: 0x39 1x50 }
      - { series: 'septet_site_incarnation{job="septet",site="4",instance="a"}', values: 1+1x10 11x80 }
      - { series: 'septet_earliest_expiry_timestamp_seconds{job="septet",instance="b"}', values: 3000x90 }
      - { series: 'septet_signature_lifetime_seconds{job="septet",instance="b"}', values: 6000x90 }
      - { series: 'septet_frozen{job="septet",instance="b"}', values: 0x39 1x50 }
      - { series: 'septet_site_incarnation{job="septet",site="4",instance="b"}', values: 1+1x10 11x80 }
      - { series: 'septet_earliest_expiry_timestamp_seconds{job="septet",instance="d"}', values: 0x9 999999x80 }
      - { series: 'septet_signature_lifetime_seconds{job="septet",instance="d"}', values: 6000x90 }
      - { series: 'septet_frozen{job="septet",instance="d"}', values: 1x39 0x50 }
      - { series: 'septet_site_incarnation{job="septet",site="4",instance="d"}', values: 1+1x90 }
    alert_rule_test:
      - eval_time: 5m
        alertname: SeptetSignaturesExpiring
      - eval_time: 20m
        alertname: SeptetSignaturesExpiring
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Signatures are not being renewed: bring back a quorum, and run septet status."
      - eval_time: 35m
        alertname: SeptetUpdatesFrozen
      - eval_time: 75m
        alertname: SeptetUpdatesFrozen
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Updates are still frozen: propose a thaw when it is time."
      - eval_time: 65m
        alertname: SeptetSiteNotRecovered
      - eval_time: 75m
        alertname: SeptetSiteNotRecovered
        exp_alerts:
          - exp_labels: { severity: warning, site: "4" }
            exp_annotations:
              summary: "Site 4 has kept its keys for an hour: read its site.log."

  - name: expired signatures that are being renewed call for waiting, until the quorum is lost
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x30 }
      - { series: 'septet_state{job="septet",state="serving",instance="a"}', values: 1x9 0x20 }
      - { series: 'septet_earliest_expiry_timestamp_seconds{job="septet",instance="a"}', values: 0x30 }
      - { series: 'septet_signature_lifetime_seconds{job="septet",instance="a"}', values: 6000x30 }
      - { series: 'septet_renewal_done_ratio{job="septet",instance="a"}', values: 0.25x30 }
    alert_rule_test:
      - { eval_time: 5m, alertname: SeptetSignaturesExpiring }
      - eval_time: 5m
        alertname: SeptetRenewalCatchingUp
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Old signatures are being renewed, 25% so far: wait."
      - { eval_time: 20m, alertname: SeptetRenewalCatchingUp }
      - eval_time: 20m
        alertname: SeptetSignaturesExpiring
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "Signatures are not being renewed: bring back a quorum, and run septet status."

  - name: a guard finds a rollback
    interval: 1m
    input_series:
      - { series: 'septet_guard_rolled_back{instance="g"}', values: 0x9 1x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: SeptetRolledBack }
      - eval_time: 15m
        alertname: SeptetRolledBack
        exp_alerts:
          - exp_labels: { severity: critical, instance: "g" }
            exp_annotations:
              summary: "g finds the cluster rolled back: keep every disk, and see docs/runbooks/rollback.md."

  - name: updates become slow
    interval: 1m
    input_series:
      - { series: 'septet_update_seconds_bucket{job="septet",le="0.512",instance="a"}', values: 0+60x20 1200x20 }
      - { series: 'septet_update_seconds_bucket{job="septet",le="2.048",instance="a"}', values: 0+60x41 }
      - { series: 'septet_update_seconds_bucket{job="septet",le="+Inf",instance="a"}', values: 0+60x41 }
    alert_rule_test:
      - eval_time: 15m
        alertname: SeptetUpdatesSlow
      - eval_time: 35m
        alertname: SeptetUpdatesSlow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "Updates take over a second: see septet_update_stage_seconds."

  - name: a link becomes slower than its setting
    interval: 1m
    input_series:
      - { series: 'septet_site_round_trip_seconds{job="septet",site="3",instance="a"}', values: 0.11x9 0.2x20 }
      - { series: 'septet_site_configured_round_trip_seconds{job="septet",site="3",instance="a"}', values: 0.1x30 }
      - { series: 'septet_round_trip_tolerance_seconds{job="septet",instance="a"}', values: 0.015x30 }
    alert_rule_test:
      - { eval_time: 9m, alertname: SeptetLinkSlow }
      - eval_time: 20m
        alertname: SeptetLinkSlow
        exp_alerts:
          - exp_labels: { severity: warning, job: septet, instance: "a", site: "3" }
            exp_annotations:
              summary: "a is farther from site 3 than the table of delays says: check the link."

  - name: two survivors give marked answers, and then withdraw
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x30 }
      - { series: 'up{job="septet",instance="b"}', values: 1x30 }
      - { series: 'up{job="septet",instance="c"}', values: 1x30 }
      - { series: 'up{job="septet",instance="d"}', values: 1x30 }
      - { series: 'septet_outage{job="septet",instance="a"}', values: 1x30 }
      - { series: 'septet_outage{job="septet",instance="b"}', values: 1x30 }
      - { series: 'septet_denials_lack_soa{job="septet",instance="b"}', values: 1x30 }
      - { series: 'septet_withdrawn{job="septet",instance="a"}', values: 0x4 1x25 }
      - { series: 'septet_withdrawn{job="septet",instance="b"}', values: 0x14 1x15 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="SeptetSiteNotServing"}', value: 2 }
          - { labels: '{alertname="SeptetAnswersMarked"}', value: 2 }
          - { labels: '{alertname="SeptetDenialsLackSoa"}', value: 1 }
          - { labels: '{alertname="SeptetNoQuorum"}', value: 1 }
      - expr: count by (alertname) (ALERTS{severity="critical"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="SeptetClusterEnded"}', value: 1 }

  - name: an outside clock that is down or has missed a pause
    interval: 1m
    input_series:
      - { series: 'septet_clock_failing{job="septet",instance="a"}', values: 1x10 }
      - { series: 'septet_missed_pause{job="septet",instance="a"}', values: 0x10 }
      - { series: 'septet_clock_failing{job="septet",instance="b"}', values: 0x10 }
      - { series: 'septet_missed_pause{job="septet",instance="b"}', values: 1x10 }
      - { series: 'septet_clock_failing{job="septet",instance="c"}', values: 0x10 }
      - { series: 'septet_missed_pause{job="septet",instance="c"}', values: 0x10 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="SeptetClockUntrusted"})
        eval_time: 10m
        exp_samples:
          - { labels: "{}", value: 2 }

  - name: mirrors under another job neither count as sites nor outvote them (bug 688)
    interval: 1m
    input_series:
      - { series: 'up{job="septet",instance="a"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="septet",instance="a"}', values: 1x20 }
      - { series: 'septet_can_vote{job="septet",instance="a"}', values: 1x20 }
      - { series: 'septet_braked_keys{job="septet",instance="a"}', values: 1x20 }
      - { series: 'up{job="septet",instance="b"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="septet",instance="b"}', values: 1x20 }
      - { series: 'septet_can_vote{job="septet",instance="b"}', values: 1x20 }
      - { series: 'septet_braked_keys{job="septet",instance="b"}', values: 1x20 }
      - { series: 'up{job="septet",instance="c"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="septet",instance="c"}', values: 1x20 }
      - { series: 'septet_can_vote{job="septet",instance="c"}', values: 1x20 }
      - { series: 'septet_braked_keys{job="septet",instance="c"}', values: 1x20 }
      - { series: 'up{job="septet",instance="d"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="septet",instance="d"}', values: 1x20 }
      - { series: 'septet_can_vote{job="septet",instance="d"}', values: 1x20 }
      - { series: 'septet_braked_keys{job="septet",instance="d"}', values: 1x20 }
      - { series: 'up{job="mirrors",instance="m"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="mirrors",instance="m"}', values: 1x20 }
      - { series: 'septet_can_vote{job="mirrors",instance="m"}', values: 0x20 }
      - { series: 'septet_braked_keys{job="mirrors",instance="m"}', values: 0x20 }
      - { series: 'up{job="mirrors",instance="n"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="mirrors",instance="n"}', values: 1x20 }
      - { series: 'septet_can_vote{job="mirrors",instance="n"}', values: 0x20 }
      - { series: 'septet_braked_keys{job="mirrors",instance="n"}', values: 0x20 }
      - { series: 'up{job="mirrors",instance="o"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="mirrors",instance="o"}', values: 1x20 }
      - { series: 'septet_can_vote{job="mirrors",instance="o"}', values: 0x20 }
      - { series: 'septet_braked_keys{job="mirrors",instance="o"}', values: 0x20 }
      - { series: 'up{job="mirrors",instance="p"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="mirrors",instance="p"}', values: 1x20 }
      - { series: 'septet_can_vote{job="mirrors",instance="p"}', values: 0x20 }
      - { series: 'septet_braked_keys{job="mirrors",instance="p"}', values: 0x20 }
      - { series: 'up{job="mirrors",instance="q"}', values: 1x20 }
      - { series: 'septet_state{state="serving",job="mirrors",instance="q"}', values: 1x20 }
      - { series: 'septet_can_vote{job="mirrors",instance="q"}', values: 0x20 }
      - { series: 'septet_braked_keys{job="mirrors",instance="q"}', values: 0x20 }
    alert_rule_test:
      - { eval_time: 10m, alertname: SeptetNoQuorum }
      - { eval_time: 10m, alertname: SeptetSiteCannotVote }
      - eval_time: 10m
        alertname: SeptetDeletionBrake
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The brake has refused a key's deletions: run septet status, and see docs/registry.md."

  - name: the rate limit bites at a mirror, and hardly at a site
    interval: 1m
    input_series:
      - { series: 'septet_rate_limited_total{action="dropped",job="mirrors",instance="m"}', values: 0+400x20 }
      - { series: 'septet_rate_limited_total{action="slipped",job="mirrors",instance="m"}', values: 0+400x20 }
      - { series: 'septet_rate_limited_total{action="dropped",job="septet",instance="a"}', values: 0+400x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: SeptetRateLimiting
        exp_alerts:
          - exp_labels: { severity: warning, instance: m }
            exp_annotations:
              summary: "m drops or truncates replies, and its log names an address: exempt it if it is a real resolver. See docs/serving.md."

  - name: back ends that follow a primary, of which only the first is well
    interval: 1m
    input_series:
      - { series: 'up{job="septet-follow",instance="well"}', values: 1x20 }
      - { series: 'septet_follow_lag_seconds{instance="well"}', values: 1x9 70 1x9 }
      - { series: 'septet_follow_stopped{instance="well"}', values: 0x20 }
      - { series: 'septet_follow_skipped_names{instance="well"}', values: 0x8 1x3 0x8 }
      - { series: 'up{job="septet-follow",instance="dead"}', values: 0x20 }
      - { series: 'septet_follow_lag_seconds{instance="stopped"}', values: 0+60x20 }
      - { series: 'septet_follow_stopped{instance="stopped"}', values: 1x20 }
      - { series: 'septet_follow_lag_seconds{instance="late"}', values: 0+60x20 }
      - { series: 'septet_follow_stopped{instance="late"}', values: 0x20 }
      - { series: 'septet_follow_cluster_failing{instance="late"}', values: 1x20 }
      - { series: 'septet_follow_skipped_names{instance="late"}', values: 3x20 }
    alert_rule_test:
      - eval_time: 10m
        alertname: SeptetFollowDown
        exp_alerts:
          - exp_labels: { severity: critical, job: septet-follow, instance: dead }
            exp_annotations:
              summary: "dead does not run, so the zone does not follow its primary: read its log."
      - eval_time: 10m
        alertname: SeptetFollowStopped
        exp_alerts:
          - exp_labels: { severity: critical, instance: stopped }
            exp_annotations:
              summary: "stopped holds changes back for --max-change or --check: read its log, and see docs/follow.md."
      - eval_time: 10m
        alertname: SeptetFollowLagging
        exp_alerts:
          - exp_labels: { severity: critical, instance: late }
            exp_annotations:
              summary: "late is 10m 0s behind its primary: read its log, and run septet status."
      - eval_time: 10m
        alertname: SeptetFollowCannotReadCluster
        exp_alerts:
          - exp_labels: { severity: warning, instance: late }
            exp_annotations:
              summary: "No site tells late the cluster's changes: its log says why."
      - eval_time: 11m
        alertname: SeptetFollowSkipsNames
        exp_alerts:
          - exp_labels: { severity: warning, instance: late }
            exp_annotations:
              summary: "3 names differ from the primary's: see the file skipped in the state folder of late."

  - name: faults beside the sites come and go at a, and b has only one restart of each
    interval: 1m
    input_series:
      - { series: 'septet_mirrors_silent{job="septet",instance="a"}', values: 1 0 1 0 1 0 1 0 }
      - { series: 'septet_mirrors_silent{job="septet",instance="b"}', values: 0 0 0 0 0 1 0 0 }
      - { series: 'septet_secondaries_failing{job="septet",instance="a"}', values: 1 0 1 0 1 0 1 0 }
      - { series: 'septet_secondaries_failing{job="septet",instance="b"}', values: 0 0 0 0 0 1 0 0 }
      - { series: 'up{job="septet-guard",instance="a"}', values: 0 1 0 1 0 1 0 1 }
      - { series: 'up{job="septet-guard",instance="b"}', values: 1 1 1 1 1 0 1 1 }
      - { series: 'septet_disk_free_bytes{job="septet",instance="a"}', values: 900000000x7 }
      - { series: 'septet_disk_free_bytes{job="septet",instance="b"}', values: 2000000000x7 }
      - { series: 'septet_zone_size_bytes{job="septet",instance="a"}', values: 1000000000x7 }
      - { series: 'septet_zone_size_bytes{job="septet",instance="b"}', values: 1000000000x7 }
    alert_rule_test:
      - eval_time: 7m
        alertname: SeptetMirrorSilent
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "A mirror of a is down, or refuses queries: run septet status."
      - eval_time: 7m
        alertname: SeptetSecondaryFailing
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "A secondary of a is down, or keeps another zone: run septet status."
      - eval_time: 7m
        alertname: SeptetGuardDown
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, job: septet-guard }
            exp_annotations:
              summary: "The guard a does not run, or serves no metrics: read its log."
      - eval_time: 7m
        alertname: SeptetDiskNearlyFull
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "a has 900MB left on its disk: make room, but delete nothing in its folder."
