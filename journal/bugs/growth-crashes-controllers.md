# Growth from three controllers to nine crashed a voter

**Found by** an independent test of the quorum's membership fixes. a044907 has it too.

**Symptom.** Six new controllers joined while a voter still had the old configuration. It logged "too many learner members", and then panicked at every start.

**Cause.** etcd's `MaxLearners` was the number of controllers in each process's own configuration. Each member checks it when it applies an entry, so the memberships diverged.

**Fix.** The limit is the same on every member. The leader already admits only configured controllers, with one member each.

**Cost.** None. An a044907 controller keeps its limit, so finish an upgrade before adding controllers.

**Test.** `TestMemberWithOldConfigurationAcceptsEveryLearner`.
