- name: pool-keeps-unused-buffers
  rule: A full pool drops its oldest free buffer
  package: ./internal/pool
  test: TestUnusedClassesDoNotDisplaceTheWorkingSet
  edits:
    - file: internal/pool/buffer.go
      old: "p.findClassOfOldestBuffer()"
      new: "b.classIndex"
