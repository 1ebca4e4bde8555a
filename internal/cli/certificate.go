package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/security"
)

func newCertificateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "certificate",
		Short: "Issue and renew the cluster's certificates",
		Long: "These commands change the certificate directory of this machine only. Copy each changed directory to\n" +
			"its holder afterwards; running processes load it without a restart.",
	}
	command.AddCommand(newCertificateIssueCommand(app), newCertificateRenewCommand(app), newCertificateListCommand(app), newCertificateRotateCommand(app))
	return command
}

// certificateStore is the certificate directory of the selected cluster.
type certificateStore struct {
	cluster    *config.Cluster
	directory  string
	identities []security.Identity
}

func (a *application) openCertificateStore() (*certificateStore, error) {
	cluster, err := a.loadConfig()
	if err != nil {
		return nil, err
	}
	directory := cluster.Security.CertificateDirectory
	if directory == "" {
		return nil, errors.New("the cluster has no certificates: security.certificate_directory is not set")
	}
	identities, err := security.ListIdentities(directory)
	if err != nil {
		return nil, err
	}
	return &certificateStore{cluster, directory, identities}, nil
}

func addValidityFlag(command *cobra.Command) *uint16 {
	return command.Flags().Uint16("days", uint16(security.DefaultValidity/(24*time.Hour)), "validity period in `days`")
}

func (a *application) issueCertificates(store *certificateStore, identities []security.Identity, dayCount uint16) error {
	authority, err := security.OpenAuthority(store.directory)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if err := authority.IssueForCluster(store.cluster, identity, time.Duration(dayCount)*24*time.Hour); err != nil {
			return err
		}
		a.printLine("%s", security.GetFiles(store.directory, identity).Directory)
	}
	return nil
}

// omitRemovedServers returns the identities of store, without the nodes and controllers that the configuration lacks.
func (a *application) omitRemovedServers(store *certificateStore) []security.Identity {
	return slices.DeleteFunc(slices.Clone(store.identities), func(identity security.Identity) bool {
		var err error
		switch identity.Role {
		case security.RoleNode:
			_, err = store.cluster.FindNode(identity.Name)
		case security.RoleController:
			_, err = store.cluster.FindController(identity.Name)
		default:
		}
		if err != nil {
			a.printNotice("warning: %s is not in the configuration, and is not renewed; delete %s if it was removed",
				identity, security.GetFiles(store.directory, identity).Directory)
		}
		return err != nil
	})
}

func parseIdentityArguments(arguments []string) (security.Identity, error) {
	identity := security.Identity{Role: security.Role(arguments[0]), Name: arguments[1]}
	return identity, identity.ValidateIdentity()
}

func newCertificateIssueCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "issue tenant|administrator|monitor|node|controller NAME",
		Short: "Issue a first certificate, and print its directory",
		Long:  "Issue a first certificate, and print its directory. Add a node or a controller to the configuration first.",
		Args:  requireArguments(2),
	}
	dayCount := addValidityFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		identity, err := parseIdentityArguments(arguments)
		if err != nil {
			return err
		}
		store, err := app.openCertificateStore()
		if err != nil {
			return err
		}
		if slices.Contains(store.identities, identity) {
			return fmt.Errorf("%s already has a certificate: replace it with `epochvol certificate renew %s %s`", identity, identity.Role, identity.Name)
		}
		return app.issueCertificates(store, []security.Identity{identity}, *dayCount)
	}
	return command
}

func newCertificateRenewCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "renew (ROLE NAME | --all)",
		Short: "Replace keys and certificates, and print their directories",
		Long:  "Replace keys and certificates, and print their directories. The previous certificates stay valid until they expire.",
	}
	dayCount := addValidityFlag(command)
	renewsAll := command.Flags().Bool("all", false, "renew every certificate in the certificate directory")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *renewsAll {
			return requireArguments(0)(command, arguments)
		}
		return requireArguments(2)(command, arguments)
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		store, err := app.openCertificateStore()
		if err != nil {
			return err
		}
		if *renewsAll {
			return app.issueCertificates(store, app.omitRemovedServers(store), *dayCount)
		}
		identity, err := parseIdentityArguments(arguments)
		if err != nil {
			return err
		}
		if !slices.Contains(store.identities, identity) {
			return fmt.Errorf("%s has no certificate in %s: create one with `epochvol certificate issue`", identity, store.directory)
		}
		return app.issueCertificates(store, []security.Identity{identity}, *dayCount)
	}
	return command
}

func newCertificateListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the certificates on this machine", Args: requireArguments(0)}
	printsJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		store, err := app.openCertificateStore()
		if err != nil {
			return err
		}
		entries, rows := []map[string]string{}, [][]string{}
		for _, identity := range store.identities {
			files := security.GetFiles(store.directory, identity)
			certificates, err := security.ReadCertificates(files.CertificateFile)
			if err != nil {
				return err
			}
			expiryTime := certificates[0].NotAfter.Format(time.RFC3339)
			entries = append(entries, map[string]string{"role": string(identity.Role), "name": identity.Name, "expiry_time": expiryTime, "directory": files.Directory})
			rows = append(rows, []string{string(identity.Role), identity.Name, expiryTime})
		}
		if *printsJSON {
			return app.printJSON(entries)
		}
		return app.printTable([]string{"ROLE", "NAME", "EXPIRES"}, rows)
	}
	return command
}

func newCertificateRotateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "rotate-authority start|finish",
		Short: "Replace the certificate authority, which revokes every certificate that is not renewed",
		Long: "Copy all directories to their holders after each of these steps:\n" +
			"  1. `rotate-authority start` adds a new authority to every ca-cert.pem.\n" +
			"  2. `renew --all` signs every certificate with the new authority.\n" +
			"  3. `rotate-authority finish` removes the old authority.",
		Args:      cobra.MatchAll(requireArguments(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"start", "finish"},
		RunE: func(_ *cobra.Command, arguments []string) error {
			store, err := app.openCertificateStore()
			if err != nil {
				return err
			}
			authority, err := security.OpenAuthority(store.directory)
			if err != nil {
				return err
			}
			if arguments[0] == "start" {
				err = authority.AddKey(store.cluster.ClusterID)
			} else {
				err = authority.RetireOldKeys()
			}
			if err != nil {
				return err
			}
			app.printLine("Updated every ca-cert.pem in %s. Copy each directory to its holder.", store.directory)
			return nil
		},
	}
}
