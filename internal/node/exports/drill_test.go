package exports

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/wire"
)

func TestDrillKeepsTheVolumesAndSizesOfItsOpening(t *testing.T) {
	engine := newTestEngine()
	record := proto.CloneOf(engine.group.Record)
	record.Volumes[0].SizeBytes *= 2
	record.Volumes = append(record.Volumes, &wire.VolumeRecord{Id: 2, Name: "later", SizeBytes: 8192})
	engine.group.Record, engine.group.Catalog = record, record.CreateCatalog()

	if export, err := engine.openExport(testDrillName, Client{}); err != nil || export.info.SizeBytes != 8192 {
		t.Errorf("export=%+v error=%v, expected 8192 bytes", export, err)
	}
	if _, err := resolveName(record.Volumes[1].GetDrillExportName(9), &engine.group); !errors.Is(err, nbd.ErrUnknownExport) {
		t.Errorf("the drill of a later volume has the error %v, expected %v", err, nbd.ErrUnknownExport)
	}
}
