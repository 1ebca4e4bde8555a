package client

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/internal/network"
)

// maxRepeatedFieldBytes leaves 1 KiB of a tenant's request for the other fields.
const maxRepeatedFieldBytes = network.MaxTenantBodyBytes - 1<<10

// splitItems divides the items of a repeated field into pages, of which each fits into one request
// under any certificate. It returns at least one page.
func splitItems[Item any](items []Item, getSizeBytes func(Item) int) (pages [][]Item) {
	const tagBytes = 1
	startIndex, pageBytes := 0, 0
	for index, item := range items {
		itemBytes := tagBytes + protowire.SizeBytes(getSizeBytes(item))
		if pageBytes+itemBytes > maxRepeatedFieldBytes && index > startIndex || index-startIndex == MaxNamesPerRequest {
			pages = append(pages, items[startIndex:index])
			startIndex, pageBytes = index, 0
		}
		pageBytes += itemBytes
	}
	return append(pages, items[startIndex:])
}

func splitNames(names []string) [][]string {
	return splitItems(names, func(name string) int { return len(name) })
}

func (c *Client) listVolumesInPages(
	ctx context.Context, request *epochvolv1.ListVolumesRequest,
) (*epochvolv1.ListVolumesResponse, error) {
	response := &epochvolv1.ListVolumesResponse{}
	for _, names := range splitNames(request.GetNames()) {
		pageRequest := &epochvolv1.ListVolumesRequest{Names: names, OmitsUnknownNames: request.GetOmitsUnknownNames()}
		page, err := callHedged(ctx, c, adminService.ListVolumes, pageRequest)
		if err != nil {
			return nil, err
		}
		response.Volumes = append(response.Volumes, page.GetVolumes()...)
		response.UnavailableNames = append(response.UnavailableNames, page.GetUnavailableNames()...)
	}
	return response, nil
}
