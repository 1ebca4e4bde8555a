package cli

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
)

func newTenantCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "tenant", Short: "Manage tenants' quotas and default limits"}
	command.AddCommand(newTenantCreateCommand(app), newTenantListCommand(app),
		newTenantUpdateCommand(app), newTenantDeleteCommand(app))
	return command
}

// tenantFlags are those of `tenant create` and `tenant update`.
type tenantFlags struct {
	*limitFlags
	quota limitFlag
	wait  *waitFlags
}

func addTenantFlags(command *cobra.Command) *tenantFlags {
	flags := &tenantFlags{
		limitFlags: addLimitFlags(command, false), quota: limitFlag{isSize: true}, wait: addWaitFlags(command),
	}
	command.Flags().Var(&flags.quota, "quota", "total size of the tenant's volumes; none or 0 for no quota")
	return flags
}

func (a *application) printWarnings(warnings []string) {
	for _, warning := range warnings {
		a.printNotice("Warning: %s", warning)
	}
}

func (a *application) waitForDefaults(ctx context.Context, admin *client.Client, name string, flags *tenantFlags) error {
	if flags.wait.isDisabled || flags.iops.value == nil && flags.bandwidth.value == nil {
		return nil
	}
	return a.waitWithProgress(ctx, flags.wait.timeout, "apply the limits",
		func(ctx context.Context, reportProgress client.ProgressFunc) error {
			return admin.WaitUntilDefaultsApplied(ctx, name, reportProgress)
		})
}

func newTenantCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a tenant, with a quota and default limits",
		Example: "  epochvol tenant create acme --quota 10TiB --max-iops 5000 --max-bandwidth 200MB",
		Args:    requireNames("tenant", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addTenantFlags(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		response, err := admin.CreateTenant(ctx, &epochvolv1.CreateTenantRequest{
			Name: names[0], QuotaBytes: flags.quota.getLimit(),
			MaxIops: flags.iops.getLimit(), MaxBandwidthBytes: flags.bandwidth.getLimit(),
		})
		if err != nil {
			return fmt.Errorf("create tenant %s: %w", names[0], err)
		}
		app.printWarnings(response.GetWarnings())
		if err := app.waitForDefaults(ctx, admin, names[0], flags); err != nil {
			return err
		}
		app.printLine("Created tenant %s", names[0])
		return nil
	})
	return command
}

func newTenantUpdateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "update NAME", Short: "Change a tenant's quota or default limits",
		Example: "  epochvol tenant update acme --quota 20TiB --max-iops none",
		Args:    requireNames("tenant", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addTenantFlags(command)
	command.MarkFlagsOneRequired("quota", "max-iops", "max-bandwidth")
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		response, err := admin.UpdateTenant(ctx, &epochvolv1.UpdateTenantRequest{
			Name: names[0], QuotaBytes: flags.quota.value,
			MaxIops: flags.iops.value, MaxBandwidthBytes: flags.bandwidth.value,
		})
		if err != nil {
			return fmt.Errorf("update tenant %s: %w", names[0], err)
		}
		app.printWarnings(response.GetWarnings())
		if err := app.waitForDefaults(ctx, admin, names[0], flags); err != nil {
			return err
		}
		app.printLine("Updated tenant %s", names[0])
		return nil
	})
	return command
}

func newTenantListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List tenants, their space and their limits", Args: requireArguments(0)}
	isJSON := addJSONFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, _ []string) error {
		response, err := admin.ListTenants(ctx, &epochvolv1.ListTenantsRequest{})
		if err != nil {
			return fmt.Errorf("list tenants: %w", err)
		}
		if *isJSON {
			return app.printJSON(convertMessages(response.GetTenants()))
		}
		header := []string{"NAME", "VOLUMES", "PROVISIONED", "USED", "QUOTA", "MAX IOPS", "MAX BANDWIDTH", "STATE"}
		return app.printTable(header, formatRows(response.GetTenants(), formatTenantRow))
	})
	return command
}

func formatTenantRow(tenant *epochvolv1.Tenant) []string {
	state := "created"
	if tenant.GetIsImplicit() {
		state = "implicit"
	}
	return []string{
		tenant.GetName(), formatInteger(tenant.GetVolumeCount()), humanize.IBytes(tenant.GetProvisionedBytes()),
		formatOptionalBytes(tenant.UsedBytes),
		formatSizeLimit(tenant.GetQuotaBytes(), ""), formatIOPSLimit(tenant.GetMaxIops()),
		formatSizeLimit(tenant.GetMaxBandwidthBytes(), "/s"), state,
	}
}

func newTenantDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME", Short: "Delete a tenant that has no volumes",
		Args: requireNames("tenant", 1, 1), ValidArgsFunction: cobra.NoFileCompletions,
	}
	isPreconfirmed := addYesFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, names []string) error {
		if err := app.requestConfirmation(ctx, *isPreconfirmed, "Delete tenant "+names[0]+"?"); err != nil {
			return err
		}
		if _, err := admin.DeleteTenant(ctx, &epochvolv1.DeleteTenantRequest{Name: names[0]}); err != nil {
			return fmt.Errorf("delete tenant %s: %w", names[0], err)
		}
		app.printLine("Deleted tenant %s", names[0])
		return nil
	})
	return command
}

// checkQuota refuses a series before the first of its requests, each of which the cluster checks alone.
func checkQuota(ctx context.Context, admin *client.Client, name string, addedBytes config.ByteSize) error {
	if name == "" {
		return nil
	}
	tenant, err := admin.GetTenant(ctx, name)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return fmt.Errorf("get tenant %s: %w", name, err)
	}
	quota, provisioned := config.ByteSize(tenant.GetQuotaBytes()), config.ByteSize(tenant.GetProvisionedBytes())
	if quota != 0 && provisioned+addedBytes > quota {
		return fmt.Errorf("create volumes: tenant %s has provisioned %s, and another %s would exceed its quota of %s",
			name, provisioned, addedBytes, quota)
	}
	return nil
}
