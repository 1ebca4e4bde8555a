- name: marker-not-compared
  rule: A run marker in another file than it was written to shows a copy
  package: ./internal/node
  test: TestRunMarkerExposesOnlyCopiesOfOpenStores
  edits:
    - file: internal/node/run_marker.go
      old: "return lines != expected && lines+reservedLine != expected, err"
      new: "return expected == \"\", err"
- name: store-replaced-without-reread
  rule: A store is replaced only if a later read fails its checksum too
  package: ./internal/node
  test: TestStoreIsKeptUnlessItsChecksumFailsAgain
  edits:
    - file: internal/node/read_failure.go
      old: "if errors.Is(err, store.ErrCorrupt)"
      new: "if errors.Is(cause, store.ErrCorrupt)"
- name: saved-store-deleted
  rule: A replacement keeps every saved store
  package: ./internal/node
  test: TestEveryCorruptStoreIsReplacedAndSaved
  edits:
    - file: internal/node/saved_stores.go
      old: "usedNames, err := d.listSavedStores()"
      new: "_ = os.RemoveAll(filepath.Join(d.path, savedStorePrefix))\n\tusedNames, err := d.listSavedStores()"
- name: former-tenant-reconnects
  rule: Access follows the tenant of the newest catalog
  test: TestChangeOfTenantFencesItsConnections
  edits:
    - file: internal/node/exports/directory.go
      old: "c.Tenant == group.Catalog.Tenant"
      new: "c.Tenant == group.Record.Tenant"
- name: handshake-ignores-sealed-attachments
  rule: A handshake follows the attachments in a seal
  test: TestTakeoverFencesEarlierClients
  edits:
    - file: internal/node/exports/directory.go
      old: "checkAttachment(client, target, group.Catalog)"
      new: "checkAttachment(client, target, group.Record.CreateCatalog())"
- name: export-without-tenant
  rule: An export charges the tenant of its volume
  test: TestSeeds
  edits:
    - file: internal/node/exports/export.go
      old: "\tinfo.Tenant = x.handle.GetTenant()\n"
      new: ""
- name: store-converted-before-controller-calls
  rule: A node leaves the store of a release before 91abe14 unchanged until an upgraded controller calls
  package: ./test/e2e
  test: TestStoredDataOfEveryFormatOpensWhole
  edits:
    - file: internal/node/upgrade_path.go
      old: "if version == 0 || version >= minLiveStoreVersion {"
      new: "if true || version >= minLiveStoreVersion {"
- name: unusable-certificate-is-only-logged
  rule: A node reports that it cannot load its certificate files
  package: ./test/e2e
  test: TestStatusNamesProcessesWithUnusableCertificateFiles
  edits:
    - file: internal/node/control.go
      old: "i.network.GetCredentials().GetReloadFailure()"
      new: "\"\""
