# Reviews of the tests that 0.6.0 has changed

A model that did not write the change has compared each changed or deleted test with its version in 0.5.0.
