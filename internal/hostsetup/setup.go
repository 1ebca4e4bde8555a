// Package hostsetup runs the processes of one storage host as the package's systemd units.
package hostsetup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/epochvol/epochvol/internal/atomicfile"
	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

// The units in packaging/systemd fix these values.
const (
	// ConfigPath is the configuration that the units read.
	ConfigPath      = "/etc/epochvol/cluster.yaml"
	serviceUserName = "epochvol"
)

// SetUpHost prepares, enables and starts the units of host, which is this machine. It changes
// nothing unless every check passes. With isBootstrap, it restarts the host's controllers with
// --bootstrap. Every other unit that already runs keeps its settings until its next start.
func SetUpHost(ctx context.Context, cluster *config.Cluster, host string, isBootstrap bool) ([]Unit, error) {
	cores, err := listCores()
	if err != nil {
		return nil, err
	}
	units, err := planUnits(cluster, host, cores)
	if err != nil {
		return nil, err
	}
	owner, err := findServiceUser()
	if err != nil {
		return nil, err
	}
	err = errors.Join(checkConfigReadable(ctx, owner), checkCertificates(cluster, units),
		checkDisks(units, inspectFilesystem), checkMountPoints(units), checkDirectoryContents(units),
		checkParentsSearchable(ctx, owner, units))
	if err != nil {
		return nil, err
	}
	for _, unit := range units {
		if err := installUnit(cluster, unit, owner); err != nil {
			return nil, fmt.Errorf("install %s: %w", unit.GetName(), err)
		}
	}
	return units, startUnits(ctx, units, isBootstrap)
}

// testAccess runs test(1) as owner, so that parent directories and ACLs count too.
func testAccess(ctx context.Context, owner fileOwner, operator, path string) (isPermitted bool, _ error) {
	command := exec.CommandContext(ctx, "test", operator, path)
	command.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: uint32(owner.userID), Gid: uint32(owner.groupID)},
	}
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		return false, fmt.Errorf("test %s as the user %s, which needs root: %w", path, serviceUserName, err)
	}
	return err == nil, nil
}

func checkConfigReadable(ctx context.Context, owner fileOwner) error {
	if isReadable, err := testAccess(ctx, owner, "-r", ConfigPath); isReadable || err != nil {
		return err
	}
	return fmt.Errorf("the user %s cannot read %s: run `chmod a+rX %s %[2]s`",
		serviceUserName, ConfigPath, filepath.Dir(ConfigPath))
}

// checkParentsSearchable tests the deepest existing parent of each data directory. installUnit creates the others.
func checkParentsSearchable(ctx context.Context, owner fileOwner, units []Unit) error {
	var parents []string
	for _, unit := range units {
		parents = append(parents, findExistingDirectory(filepath.Dir(unit.DataDirectory)))
	}
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		if isSearchable, err := testAccess(ctx, owner, "-x", parent); err != nil {
			return err
		} else if !isSearchable {
			return fmt.Errorf("the user %s cannot enter %s: run `chmod a+x` on it and on its parents", serviceUserName, parent)
		}
	}
	return nil
}

// findExistingDirectory returns path, which is absolute, or its deepest parent that exists.
func findExistingDirectory(path string) string {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return findExistingDirectory(filepath.Dir(path))
	}
	return path
}

// createParents is os.MkdirAll with mode 0755, whatever the umask.
func createParents(path string) error {
	existing := findExistingDirectory(path)
	err := os.MkdirAll(path, 0o755)
	for ; err == nil && path != existing; path = filepath.Dir(path) {
		err = os.Chmod(path, 0o755)
	}
	return err
}

func checkCertificates(cluster *config.Cluster, units []Unit) error {
	if cluster.Security.CertificateDirectory == "" {
		return nil
	}
	var failures []error
	for _, unit := range units {
		files := security.GetFiles(cluster.Security.CertificateDirectory, unit.Identity)
		for _, path := range []string{files.KeyFile, files.CertificateFile, files.BundleFile} {
			if _, err := os.Stat(path); err != nil {
				failures = append(failures, fmt.Errorf("find the certificate of %s: %w", unit.Identity, err))
				break
			}
		}
	}
	return errors.Join(failures...)
}

type fileOwner struct{ userID, groupID int }

func findServiceUser() (fileOwner, error) {
	account, err := user.Lookup(serviceUserName)
	if err != nil {
		return fileOwner{}, fmt.Errorf("find the user that the epochvol package creates: %w", err)
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	return fileOwner{userID, groupID}, errors.Join(userErr, groupErr)
}

func (o fileOwner) changeOwner(path string) error { return os.Lchown(path, o.userID, o.groupID) }

// changeTreeOwner skips the files that a running process removes meanwhile.
func (o fileOwner) changeTreeOwner(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			err = o.changeOwner(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func installUnit(cluster *config.Cluster, unit Unit, owner fileOwner) error {
	if err := createParents(filepath.Dir(unit.DataDirectory)); err != nil {
		return err
	}
	if err := os.Mkdir(unit.DataDirectory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The trailing separator follows a symbolic link. A copy of the directory can have files of root.
	if err := owner.changeTreeOwner(unit.DataDirectory + "/"); err != nil {
		return err
	}
	// The authority's and the clients' keys keep their owner, if they are on this host.
	if root := cluster.Security.CertificateDirectory; root != "" {
		directory := security.GetFiles(root, unit.Identity).Directory
		err := errors.Join(
			owner.changeOwner(root), owner.changeOwner(filepath.Dir(directory)), owner.changeTreeOwner(directory))
		if err != nil {
			return err
		}
	}
	dropInDirectory := "/etc/systemd/system/" + unit.GetName() + ".d"
	if err := os.MkdirAll(dropInDirectory, 0o755); err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(dropInDirectory, "50-setup.conf"), []byte(unit.formatDropIn()), 0o644)
}

func startUnits(ctx context.Context, units []Unit, isBootstrap bool) error {
	if err := runSystemctl(ctx, "daemon-reload"); err != nil {
		return err
	}
	arguments := []string{"enable", "--now"}
	for _, unit := range units {
		arguments = append(arguments, unit.GetName())
		if isBootstrap && unit.Identity.Role == security.RoleController {
			if err := restartWithBootstrap(ctx, unit); err != nil {
				return err
			}
		}
	}
	return runSystemctl(ctx, arguments...)
}

// restartWithBootstrap passes the flag to a single start, through the unit's EnvironmentFile.
func restartWithBootstrap(ctx context.Context, controller Unit) error {
	path := "/run/epochvol-" + controller.Identity.Name + ".env"
	if err := os.WriteFile(path, []byte("EPOCHVOL_FLAGS=--bootstrap\n"), 0o644); err != nil {
		return err
	}
	err := runSystemctl(ctx, "restart", controller.GetName())
	return errors.Join(err, os.Remove(path))
}

func runSystemctl(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, "systemctl", arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("systemctl %s: %w\n%s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
	}
	return nil
}
