package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/security"
)

// qemuCredentialsID names the QEMU object that holds the client's certificate.
const qemuCredentialsID = "tls"

// printOverlayCommands prints a qemu-img command for each volume's URI.
func (a *application) printOverlayCommands(urisByVolume map[string]string) error {
	a.printLine("\nTo write to the copy, create a local overlay:")
	var tlsOption string
	for _, name := range slices.Sorted(maps.Keys(urisByVolume)) {
		command, backingFile := "qemu-img create", urisByVolume[name]
		uri, err := nbd.ParseURI(backingFile)
		if err != nil {
			return err
		}
		if uri.IsTLS {
			if tlsOption, err = a.formatQemuTLSOption(); err != nil {
				return err
			}
			if backingFile, err = formatQemuTLSFile(uri); err != nil {
				return err
			}
			command += " " + tlsOption
		}
		a.printLine("  %s -f qcow2 -F raw -b %s %s",
			command, quoteShellArgument(backingFile), quoteShellArgument(name+"-drill.qcow2"))
	}
	if tlsOption != "" {
		a.printLine("\nEach QEMU program that opens the overlay needs this option:\n  %s", tlsOption)
	}
	return nil
}

// formatQemuTLSOption returns the shell words that give QEMU the certificate of this command.
func (a *application) formatQemuTLSOption() (string, error) {
	cluster, err := a.loadConfig()
	if err != nil {
		return "", err
	}
	identity, err := security.FindClientIdentity(cluster.Security.CertificateDirectory)
	if err != nil {
		return "", err
	}
	directory := security.GetFiles(cluster.Security.CertificateDirectory, identity).Directory
	object := fmt.Sprintf("tls-creds-x509,id=%s,endpoint=client,dir=%s",
		qemuCredentialsID, strings.ReplaceAll(directory, ",", ",,"))
	return "--object " + quoteShellArgument(object), nil
}

// formatQemuTLSFile returns uri as a `json:` file name, because QEMU has no scheme nbds.
func formatQemuTLSFile(uri nbd.URI) (string, error) {
	host, port, err := net.SplitHostPort(uri.Address)
	if err != nil {
		return "", fmt.Errorf("parse the address of %s: %w", uri, err)
	}
	options, err := json.Marshal(map[string]any{"file": map[string]any{
		"driver":    "nbd",
		"server":    map[string]string{"type": "inet", "host": host, "port": port},
		"export":    uri.ExportName,
		"tls-creds": qemuCredentialsID,
	}})
	return "json:" + string(options), err
}
