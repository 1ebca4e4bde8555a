- name: expired-cursor-skips-events
  rule: A cursor whose next event may be evicted is refused
  package: ./internal/coordinator/eventlog
  test: TestEvictionBoundsTheLogAndSkipsNoEventSilently
  edits:
    - file: internal/coordinator/eventlog/reader.go
      old: "next.revision <= v.lastEvictedRevision"
      new: "next.revision < v.lastEvictedRevision"
- name: event-order-differs-between-controllers
  rule: The events of one revision are ordered by key
  package: ./internal/coordinator/eventlog
  test: TestEvictionBoundsTheLogAndSkipsNoEventSilently
  edits:
    - file: internal/coordinator/eventlog/log.go
      old: ", cmp.Compare(a.Key, b.Key)"
      new: ""
- name: tenant-reads-foreign-events
  rule: A tenant gets only the events of its volumes
  package: ./internal/coordinator/eventlog
  test: TestCursorsAndFiltersHoldOnAnotherController
  edits:
    - file: internal/coordinator/eventlog/reader.go
      old: "e.event.Tenant != r.tenant"
      new: "e.event.Tenant == \"\""
