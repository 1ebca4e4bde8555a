// Package manual tests the manual without a cluster: its links, its length, and the sections that
// are generated from the code. scripts/generate-manual rewrites those sections.
// test/e2e runs the manual's commands, and generates the reference of the metrics.
package manual
