//go:build race

package simulation

// A simulation has one thread, so more seeds show the race detector little. .ci/run runs them without it.
const scenarioSeedCount = 1
