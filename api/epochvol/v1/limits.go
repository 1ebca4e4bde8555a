// Package epochvolv1 holds the messages of the administration API, and their limits.
package epochvolv1

// MaxClientWriteCount is the number of writes that the clients of one volume can list in one report.
const MaxClientWriteCount = 8192
