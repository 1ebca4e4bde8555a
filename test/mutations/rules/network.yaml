- name: cross-origin-post
  rule: A controller's page may only read from another controller
  package: ./internal/network
  test: TestGuardAdmitsOnlyReadsFromAControllersPage
  edits:
    - file: internal/network/origin.go
      old: "request.Method != http.MethodGet || "
      new: ""
- name: any-origin-reads
  rule: Only a controller's page may read across origins
  package: ./internal/network
  test: TestGuardAdmitsOnlyReadsFromAControllersPage
  edits:
    - file: internal/network/origin.go
      old: "== n.GetOrigin(controller.APIAddress)"
      new: "!= controller.Name"
