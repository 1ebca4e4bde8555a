- name: report-omits-earlier-epochs
  rule: The lost range covers every earlier epoch
  test: TestReportListsWritesOfEarlierEpoch
  edits:
    - file: internal/coordinator/lossreport/reports.go
      old: "if record.VolumeId == volume.Id && "
      new: "if record.Epoch == report.OldEpoch && record.VolumeId == volume.Id && "
- name: uncompared-report-complete
  rule: A report stays open until the promoted copy has matched
  test: TestMatchCompletesTheReportAndPermitsTheReturn
  edits:
    - file: internal/coordinator/lossreport/reports.go
      old: " && isPromotedCopyProven(report)"
      new: ""
- name: report-ignores-absent-mirror
  rule: The report of a restarted owner stays open until its mirror has answered
  test: TestMirrorsListReplacesShorterListOfRestoredOwner
  edits:
    - file: internal/coordinator/lossreport/reports.go
      old: " && !report.AwaitsOldMirror()"
      new: ""
- name: shorter-owner-list-kept
  rule: The mirror's list replaces a restored owner's shorter one
  test: TestMirrorsListReplacesShorterListOfRestoredOwner
  edits:
    - file: internal/coordinator/lossreport/mirror_archive.go
      old: "err == nil && archive.WriteCount > report.LostWriteCount"
      new: "false"
- name: absent-mirror-released
  rule: An absent mirror keeps its list while a restarted owner's is empty
  test: TestMirrorsListReplacesShorterListOfRestoredOwner
  edits:
    - file: internal/coordinator/lossreport/mirror_archive.go
      old: " && !c.isEmptyListUnproven(report)"
      new: ""
- name: report-ignores-followers-end
  rule: An old owner that lacks confirmed writes completes no report
  test: TestOldOwnerThatLacksConfirmedWritesDoesNotCompleteReport
  edits:
    - file: internal/coordinator/lossreport/itemization.go
      old: "max(report.MinOwnerEnd, "
      new: "max(0, "
- name: report-ignores-mirror-position
  rule: An old owner below its mirror's saved position completes no report
  test: TestOwnerRestoredBehindPartitionDoesNotCompleteReport
  edits:
    - file: internal/coordinator/lossreport/itemization.go
      old: "if cut.StartPosition == nil {"
      new: "if cut != nil {"
- name: report-ignores-client-sequence
  rule: An old owner that lacks a client's write completes no report
  test: TestClientListExposesRestoredOwner
  edits:
    - file: internal/coordinator/lossreport/itemization.go
      old: "report.MinOwnerEnd, c.ClientLosses.FindLastSequence(g.Record, report)"
      new: "report.MinOwnerEnd, 0"
- name: removal-destroys-lost-writes
  rule: A node that keeps lost writes is not removed
  test: TestRemovalOfStoppedNodeWithLostWritesIsRefused
  edits:
    - file: internal/coordinator/lossreport/archive_moves.go
      old: "\t\t\theldCount++\n"
      new: ""
- name: incident-ignores-later-epoch
  rule: An incident counts a volume as writable when a later epoch serves it
  test: TestIncidentCountsVolumeThatLaterEpochServes
  edits:
    - file: internal/coordinator/lossreport/incidents.go
      old: "g.WritableEpoch < report.NewEpoch:"
      new: "g.WritableEpoch != report.NewEpoch:"
- name: incident-omits-waiting-groups
  rule: An incident includes the groups that waited for their node
  test: TestIncidentIncludesVolumeThatWaitedForItsNode
  edits:
    - file: internal/coordinator/lossreport/incidents.go
      old: "n.DownIncidentID = incident.Id"
      new: "n.DownIncidentID = 0"
- name: lost-reference-keeps-generation
  rule: The loss of an unmatched reference copy begins a generation
  test: TestReportStaysOpenWithoutItsReference
  edits:
    - file: internal/coordinator/lossreport/report_comparison.go
      old: " || HasUnprovenGeneration(g.Record)"
      new: ""
