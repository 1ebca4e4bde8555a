//go:build !race

package simulation

// scenarioSeedCount is the number of seeds with which each scenario runs.
const scenarioSeedCount = 4
