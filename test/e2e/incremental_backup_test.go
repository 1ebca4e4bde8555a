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
	page := loadManualPage(t, manualRoot+"/docs/how-to/backups.md")
	page.name = "backups-postgres.md"
	page.runnable = append(page.runnable, manualCommand{text: "check_backup"})
	startCluster(t, "--tls", "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms").runManualPage(page)
}

func TestIncrementalBackupOfZerosAndResize(t *testing.T) {
	requirePrograms(t, "qemu-io", "qemu-img", "nbdcopy", "nbdinfo")
	page := loadManualPage(t, manualRoot+"/docs/how-to/backups.md")
	page.runnable = append(page.runnable, manualCommand{
		text: `nbdcopy "$(epochvol snapshot uri db tuesday)?tls-certificates=$CERTIFICATES" - | cmp - restored.raw`,
	})
	startCluster(t, "--tls", "--nodes-per-region", "1").runManualPage(page)
}

// backupRecipe holds the commands of docs/how-to/backups.md. Each block but the last omits its first line, which has the names.
type backupRecipe struct {
	page                        manualPage
	full, increment, conversion []manualCommand
}

func loadBackupRecipe(t *testing.T) backupRecipe {
	requirePrograms(t, "qemu-io", "qemu-img", "nbdcopy", "nbdinfo")
	page := loadManualPage(t, manualRoot+"/docs/how-to/backups.md")
	findCommand := func(text string) int {
		return slices.IndexFunc(page.runnable, func(c manualCommand) bool { return strings.Contains(c.text, text) })
	}
	namesIndex, checkIndex, conversionIndex := findCommand("BASE=monday "), findCommand("qemu-img info "), findCommand("qemu-img convert ")
	return backupRecipe{
		page: page, full: page.runnable[1:namesIndex], increment: page.runnable[namesIndex+1 : checkIndex],
		conversion: page.runnable[conversionIndex : conversionIndex+1],
	}
}

// runBackupCommands runs commands after the setup testdata/manual/backups-chain.sh.
func runBackupCommands(t *testing.T, page manualPage, commands []manualCommand) {
	page.name, page.runnable = "backups-chain.md", commands
	startCluster(t, "--tls", "--nodes-per-region", "1", "--rtt", "2ms,2ms,2ms").runManualPage(page)
}

func formatCommand(format string, arguments ...any) []manualCommand {
	return []manualCommand{{text: fmt.Sprintf(format, arguments...)}}
}

// Each increment repeats the page's block with only the names in its first line changed. The snapshots' names repeat.
func TestIncrementalBackupChain(t *testing.T) {
	recipe := loadBackupRecipe(t)
	commands, baseName := slices.Concat(formatCommand("VOLUME=db SNAPSHOT=monday"), recipe.full), "monday"
	for index, name := range []string{"tuesday", "wednesday", "monday", "tuesday", "monday"} {
		commands = slices.Concat(commands,
			formatCommand("VOLUME=db BASE=%s SNAPSHOT=%s", baseName, name), formatCommand("create_changed_snapshot %d", index+1),
			recipe.increment, recipe.conversion, formatCommand("check_increment"))
		baseName = name
	}
	runBackupCommands(t, recipe.page, commands)
}

// A backup that would replace a file, or would follow a snapshot that has no backup, fails and changes no file.
func TestBackupRecipeRefusesToBreakItsChain(t *testing.T) {
	recipe := loadBackupRecipe(t)
	expectRefusal := func(names string, block []manualCommand) []manualCommand {
		texts := []string{names}
		for _, command := range block {
			texts = append(texts, command.text)
		}
		return formatCommand(`before=$(cksum ./*.qcow2 ./*.raw) && ! (%s) && [ "$before" = "$(cksum ./*.qcow2 ./*.raw)" ]`,
			strings.Join(texts, " && "))
	}
	runBackupCommands(t, recipe.page, slices.Concat(
		formatCommand("epochvol volume create small --size 1MiB --region east && epochvol snapshot create small first"),
		formatCommand("VOLUME=small SNAPSHOT=first"), recipe.full,
		expectRefusal("SNAPSHOT=first", recipe.full),
		expectRefusal("BASE=first SNAPSHOT=first", recipe.increment),
		formatCommand("epochvol snapshot delete small first --yes && epochvol snapshot create small first"),
		formatCommand("epochvol snapshot create small second"),
		expectRefusal("BASE=first SNAPSHOT=second", recipe.increment),
	))
}
