- name: rebuilt-standby-refuses-overwrites
  rule: A witness's overwrites may use the space of growth beside a rebuilt standby
  test: TestOverwritesUseTheSpaceOfGrowthBesideARebuiltCopy
  edits:
    - file: internal/capacity/classes.go
      old: "+u.KeptRebuiltBytes"
      new: ""
- name: witness-without-minimum
  rule: A witness may take a minimum of a node that other data has filled
  test: TestWitnessOnNodeFullOfOtherDataCoversAnOutage
  edits:
    - file: internal/capacity/classes.go
      old: "u.OwnerBytes+u.StandbyBytes+reserveBytes"
      new: "0"
