package e2e_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestIncrementalBackupOfPostgres(t *testing.T) {
	requirePrograms(t, "qemu-io", "qemu-img", "nbdcopy", "nbdinfo", "curl")
	if err := checkPostgresPrerequisites(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("the test needs root and PostgreSQL: %v", err)
	}
	page := loadManualPage(t, manualRoot+"/docs/backups.md")
	page.name = "backups-postgres.md"
	page.runnable = append(page.runnable, manualCommand{text: "check_backup"})
	startCluster(t, "--tls", "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms").runManualPage(page)
}

func TestIncrementalBackupOfZerosAndResize(t *testing.T) {
	requirePrograms(t, "qemu-io", "qemu-img", "nbdcopy", "nbdinfo")
	page := loadManualPage(t, manualRoot+"/docs/backups.md")
	page.runnable = append(page.runnable, manualCommand{
		text: `nbdcopy "$(epochvol snapshot uri db tuesday)?tls-certificates=$CERTIFICATES" - | cmp - restored.raw`,
	})
	startCluster(t, "--tls", "--nodes-per-region", "1").runManualPage(page)
}

// Each increment repeats the page's block with only the names in its first line changed.
func TestIncrementalBackupChain(t *testing.T) {
	const incrementCount = 5
	requirePrograms(t, "qemu-io", "qemu-img", "nbdcopy", "nbdinfo")
	page := loadManualPage(t, manualRoot+"/docs/backups.md")
	findCommand := func(prefix string) int {
		return slices.IndexFunc(page.runnable, func(c manualCommand) bool { return strings.HasPrefix(c.text, prefix) })
	}
	namesIndex, conversionIndex := findCommand("BASE=monday "), findCommand("qemu-img convert ")
	commands, baseName := slices.Clone(page.runnable[:namesIndex]), "monday"
	for number := 1; number <= incrementCount; number++ {
		name := fmt.Sprint("day-", number)
		commands = append(commands,
			manualCommand{text: fmt.Sprintf("BASE=%s SNAPSHOT=%s", baseName, name)},
			manualCommand{text: fmt.Sprint("create_changed_snapshot ", number)})
		commands = append(commands, page.runnable[namesIndex+1:conversionIndex+1]...)
		commands, baseName = append(commands, manualCommand{text: "check_increment"}), name
	}
	page.name, page.runnable = "backups-chain.md", commands
	startCluster(t, "--tls", "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms").runManualPage(page)
}
