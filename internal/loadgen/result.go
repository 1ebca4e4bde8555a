package loadgen

import (
	"fmt"
	"io"
	"time"
)

// resultFormatVersion changes when a key of the text or JSON output changes its meaning.
const resultFormatVersion = 1

// Distribution summarizes durations in milliseconds, to within 1%.
type Distribution struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// TimelineEntry describes the second that ends Seconds after the start of the measurement.
type TimelineEntry struct {
	Seconds             float64 `json:"seconds"`
	BlocksPerSecond     float64 `json:"blocks_per_second"`
	ReadBlocksPerSecond float64 `json:"read_blocks_per_second"`
	// The percentiles are nil if no commit completed, and LagSeconds if no node answered.
	CommitP50           *float64 `json:"commit_p50_ms"`
	CommitP99           *float64 `json:"commit_p99_ms"`
	LagSeconds          *float64 `json:"lag_seconds"`
	WritableVolumeCount int      `json:"writable_volumes"`
	// BacklogSeconds is the age of the oldest unfinished action of any volume.
	BacklogSeconds float64 `json:"backlog_seconds"`
	SkippedCount   uint64  `json:"skipped_actions"`
}

// ServerResult holds the figures from the metrics of all nodes and controllers. The ratios divide by this run's blocks.
type ServerResult struct {
	ProcessCount int `json:"processes"`
	// AnsweredCount is the number of processes that answered at the end of the measurement.
	AnsweredCount int     `json:"answered_processes"`
	CoreCount     float64 `json:"cores"`
	// BlocksPerSecond is the nodes' own count, which includes other clients.
	BlocksPerSecond         float64 `json:"blocks_per_second"`
	BlocksPerCoreSecond     float64 `json:"blocks_per_core_second"`
	CPUMicrosecondsPerBlock float64 `json:"cpu_us_per_block"`
	DiskBytesPerBlock       float64 `json:"disk_bytes_per_block"`
	WANBytesPerBlock        float64 `json:"wan_bytes_per_block"`
	MaxNodeMemoryBytes      uint64  `json:"max_node_memory_bytes"`
}

// Result describes a run from the end of its warmup. A block is 4,096 written bytes.
type Result struct {
	FormatVersion int       `json:"format_version"`
	VolumeCount   int       `json:"volumes"`
	StartTime     time.Time `json:"start_time"`
	Seconds       float64   `json:"seconds"`

	// OfferedBlocksPerSecond is the configured rate outside a burst.
	OfferedBlocksPerSecond float64 `json:"offered_blocks_per_second"`
	BlocksPerSecond        float64 `json:"blocks_per_second"`
	ReadBlocksPerSecond    float64 `json:"read_blocks_per_second"`
	RequestsPerSecond      float64 `json:"requests_per_second"`

	Commit Distribution `json:"commit"`
	Flush  Distribution `json:"flush"`
	Write  Distribution `json:"write"`
	Read   Distribution `json:"read"`
	// Lag has one sample for each second: the worst lag of any node.
	Lag Distribution `json:"lag"`
	// Recovery has one sample for each outage of a volume.
	Recovery            Distribution `json:"recovery"`
	LastRecoveryTime    time.Time    `json:"last_recovery_time,omitzero"`
	LongestStallSeconds float64      `json:"longest_stall_seconds"`

	SkippedCount uint64 `json:"skipped_actions"`
	RefusalCount uint64 `json:"refusals"`
	// ErrorCount covers the whole run, from the prefill to the readback.
	ErrorCount uint64 `json:"errors"`
	// OpenReportCount is the number of recorded failover reports whose lost writes were not available.
	OpenReportCount int `json:"open_reports"`

	Server             ServerResult `json:"server"`
	SchedulingDelay    Distribution `json:"scheduling_delay"`
	GeneratorCoreCount float64      `json:"generator_cores"`

	Timeline []TimelineEntry `json:"timeline"`
	// VolumeSamples is empty without Options.SamplesVolumes.
	VolumeSamples []VolumeSample `json:"volume_samples,omitempty"`
}

// WriteText prints one "key value" line for each figure. The keys and their order are stable.
func (r *Result) WriteText(output io.Writer) error {
	var text []byte
	addLine := func(key string, precision int, value float64) {
		text = fmt.Appendf(text, "%-31s %.*f\n", key, precision, value)
	}
	addDistribution := func(name string, distribution Distribution) {
		addLine(name+"_count", 0, float64(distribution.Count))
		addLine(name+"_p50_ms", 3, distribution.P50)
		addLine(name+"_p99_ms", 3, distribution.P99)
		addLine(name+"_p999_ms", 3, distribution.P999)
		addLine(name+"_max_ms", 3, distribution.Max)
	}
	addLine("volumes", 0, float64(r.VolumeCount))
	addLine("seconds", 1, r.Seconds)
	addLine("offered_blocks_per_second", 0, r.OfferedBlocksPerSecond)
	addLine("blocks_per_second", 0, r.BlocksPerSecond)
	addLine("read_blocks_per_second", 0, r.ReadBlocksPerSecond)
	addLine("requests_per_second", 0, r.RequestsPerSecond)
	addDistribution("commit", r.Commit)
	addDistribution("flush", r.Flush)
	addDistribution("write", r.Write)
	addDistribution("read", r.Read)
	addDistribution("lag", r.Lag)
	addDistribution("recovery", r.Recovery)
	addLine("longest_stall_seconds", 3, r.LongestStallSeconds)
	addLine("server_processes", 0, float64(r.Server.ProcessCount))
	addLine("server_answered_processes", 0, float64(r.Server.AnsweredCount))
	addLine("server_cores", 2, r.Server.CoreCount)
	addLine("server_blocks_per_second", 0, r.Server.BlocksPerSecond)
	addLine("server_blocks_per_core_second", 0, r.Server.BlocksPerCoreSecond)
	addLine("server_cpu_us_per_block", 2, r.Server.CPUMicrosecondsPerBlock)
	addLine("server_disk_bytes_per_block", 0, r.Server.DiskBytesPerBlock)
	addLine("server_wan_bytes_per_block", 0, r.Server.WANBytesPerBlock)
	addLine("server_max_node_memory_bytes", 0, float64(r.Server.MaxNodeMemoryBytes))
	addLine("generator_cores", 2, r.GeneratorCoreCount)
	addLine("scheduling_delay_p50_ms", 3, r.SchedulingDelay.P50)
	addLine("scheduling_delay_p99_ms", 3, r.SchedulingDelay.P99)
	addLine("skipped_actions", 0, float64(r.SkippedCount))
	addLine("open_reports", 0, float64(r.OpenReportCount))
	addLine("refusals", 0, float64(r.RefusalCount))
	addLine("errors", 0, float64(r.ErrorCount))
	_, err := output.Write(text)
	return err
}
