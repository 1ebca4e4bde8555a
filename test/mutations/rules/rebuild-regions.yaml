- name: rebuild-takes-configured-region
  rule: A rebuild gives a node the region that its groups record
  package: ./test/e2e
  test: TestRebuildKeepsTheRecordedRegionOfANode
  edits:
    - file: internal/coordinator/rebuild/node_regions.go
      old: "n.Region = regions[0]"
      new: ""
