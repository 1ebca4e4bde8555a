- name: resend-on-congested-path
  rule: Silence on a congested path causes no duplicates of a large backlog
  package: ./internal/transport
  test: TestLargeLateBacklogIsResentOnlyByASilentSession
  edits:
    - file: internal/transport/resend.go
      old: "!s.isPathCongested && "
      new: ""
- name: resend-on-slow-link
  rule: A link that is slow as a whole gets no duplicates
  package: ./internal/transport
  test: TestLargeLateBacklogIsResentOnlyByASilentSession
  edits:
    - file: internal/transport/resend.go
      old: "creditBytes && !isSilent"
      new: "creditBytes && !isSilent && false"
