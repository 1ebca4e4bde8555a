- name: abandoned-fetch-bypasses-rule
  rule: A sealed replica or a reference copy keeps an abandoned fetch
  package: ./internal/replication
  test: TestAbandonedFetchIsDroppedOnlyUnderTheDiscardRule
  edits:
    - file: internal/replication/abandoned_fetch.go
      old: "g.requestDiscard(discardAbandonedFetch)"
      new: "&discardPermit{g, g.changeCount}"
