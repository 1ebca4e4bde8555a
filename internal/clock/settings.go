package clock

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/epochvol/epochvol/internal/atomicfile"
)

const (
	fileVersion = 1
	minRate     = 0.01
	maxRate     = 100.0
)

// Setting is the emulated error of one process's clock.
type Setting struct {
	// Offset is added to wall time.
	Offset time.Duration `json:"offset_nanoseconds"`
	// Rate is the number of emulated seconds per real second, for wall and monotonic time.
	Rate float64 `json:"rate"`
}

// ValidateSetting checks the range of the rate.
func (s Setting) ValidateSetting() error {
	if s.Rate >= minRate && s.Rate <= maxRate {
		return nil
	}
	return fmt.Errorf("invalid clock rate %g: expected %g to %g", s.Rate, minRate, maxRate)
}

// Settings holds the entries of the clock file by process name.
type Settings map[string]Setting

type settingsFile struct {
	Version   int      `json:"version"`
	Processes Settings `json:"processes"`
}

// GetSetting returns the entry of a process. A process without one has the machine's clock.
func (s Settings) GetSetting(processName string) Setting {
	if setting, exists := s[processName]; exists {
		return setting
	}
	return Setting{Rate: 1}
}

// LoadSettings reads the clock file at path. An absent file has no entries.
func LoadSettings(path string) (Settings, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Settings{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("read clock file: %w", err)
	}
	var file settingsFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("decode clock file %s: %w", path, err)
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("clock file %s has version %d, expected %d", path, file.Version, fileVersion)
	}
	settings := Settings{}
	for processName, setting := range file.Processes {
		if err := setting.ValidateSetting(); err != nil {
			return nil, fmt.Errorf("clock file %s: process %s: %w", path, processName, err)
		}
		settings[processName] = setting
	}
	return settings, nil
}

// SaveFile replaces the clock file at path atomically.
func (s Settings) SaveFile(path string) error {
	content, err := json.MarshalIndent(settingsFile{Version: fileVersion, Processes: s}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode clock file %s: %w", path, err)
	}
	return atomicfile.WriteFile(path, append(content, '\n'), 0o644)
}
