- name: pod-deleted-without-fence
  rule: A pod is force-deleted only after its node is fenced
  package: ./internal/podrecovery
  test: TestForcedDeletionFollowsFence
  edits:
    - file: internal/podrecovery/fences.go
      old: "next.host); err != nil {"
      new: "next.host); false {"
- name: control-plane-outage-fences-nodes
  rule: No node counts as lost until another has renewed its Lease steadily
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/nodes.go
      old: "if s.leases[name] == leaseStable {"
      new: "if s.leases[name] != leaseSilent {"
- name: recovery-deletes-pod-of-unlisted-volume
  rule: A pod is not force-deleted while one of its volumes cannot be fenced
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/plan.go
      old: "used.volume == nil && slices.Contains(p.unavailableNames, used.handle.Name)"
      new: "false"
- name: one-lease-fences-all-nodes
  rule: No node counts as silent while most nodes outside one region are
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/nodes.go
      old: "2*stableCount >= len(s.nodes)-lostCount"
      new: "lostCount >= 0"
- name: isolated-recovery-leader-stays
  rule: A leader that reaches no epochvol controller resigns
  package: ./internal/podrecovery
  test: TestLeaderThatCannotListVolumesResigns
  edits:
    - file: internal/podrecovery/controller.go
      old: "time.Since(lastListingTime) >= isolationTimeout"
      new: "time.Since(lastListingTime) < 0"
- name: recovery-fences-foreign-host
  rule: The recovery controller fences no host outside its Kubernetes cluster
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/plan.go
      old: "if isKnown {"
      new: "if isKnown || true {"
- name: recovery-fences-live-node
  rule: A live node is not fenced from a volume that accepts its writes
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/fences.go
      old: "!planned.requiresSilence || s.isNodeSilent(nodeName)"
      new: "true"
- name: recovery-misses-second-persistent-volume
  rule: The pods of every PersistentVolume with a handle are its users
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/plan.go
      old: "used.persistentVolume != nil && pod.Spec.NodeName != \"\""
      new: "used.persistentVolume != nil && used.persistentVolume.Name == used.handle.Name && pod.Spec.NodeName != \"\""
- name: recovery-fences-without-event
  rule: The Event precedes its fence
  package: ./internal/podrecovery
  test: TestForcedDeletionFollowsFence
  edits:
    - file: internal/podrecovery/fences.go
      old: "case err != nil && !apierrors.IsAlreadyExists(err):"
      new: "case false:"
- name: recovery-trusts-cached-lease
  rule: A silent Lease is confirmed with the API server before a fence
  package: ./internal/podrecovery
  test: TestStalledInformerCausesNoFence
  edits:
    - file: internal/podrecovery/fences.go
      old: "if !slices.ContainsFunc(planned, action.requiresSilence) {"
      new: "if true {"
- name: recovery-deletes-changed-pod
  rule: A pod is deleted only in the version that the plan has seen
  package: ./internal/podrecovery
  test: TestDeletionRequiresPlannedVersionOfPod
  edits:
    - file: internal/podrecovery/actions.go
      old: ", ResourceVersion: &pod.ResourceVersion}"
      new: "}"
- name: recovery-deletes-completed-pod
  rule: A missing attachment is no failure while the kubelet cannot report a completion
  package: ./internal/podrecovery
  test: TestPlanActions
  edits:
    - file: internal/podrecovery/plan.go
      old: "if s.leases[pod.Spec.NodeName] == leaseSilent {"
      new: "if false {"
