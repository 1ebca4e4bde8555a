- name: server-name-unchecked
  rule: A dialer accepts only the certificate of the process that it expects
  package: ./internal/node
  test: TestOwnerRefusesAnotherNodeAtItsFollowersAddress
  edits:
    - file: internal/security/credentials.go
      old: "CheckIdentity(certificate, server)"
      new: "checkRole(certificate, []Role{server.Role})"
