package client

import (
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestUniqueHostFencesOnlyItsFormerMachine(t *testing.T) {
	options := AttachOptions{Host: "node-1", ServiceName: "service"}
	own, err := createAttachment(options)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		holder                 *epochvolv1.Attachment
		isHostUnique, isFenced bool
	}{
		"former machine":     {&epochvolv1.Attachment{Host: "node-1", ServiceId: 1}, true, true},
		"without the option": {&epochvolv1.Attachment{Host: "node-1", ServiceId: 1}, false, false},
		"another host":       {&epochvolv1.Attachment{Host: "node-2", ServiceId: 1}, true, false},
		"no service":         {&epochvolv1.Attachment{Host: "node-1"}, true, false},
	} {
		test.holder.Id, test.holder.MachineId, test.holder.BootId = 7, own.MachineId+1, own.BootId+1
		options.IsHostUnique = test.isHostUnique
		request, err := createAttachRequest(&epochvolv1.Volume{Attachments: []*epochvolv1.Attachment{test.holder}}, options)
		if err != nil || (len(request.RemovedIds) == 1) != test.isFenced {
			t.Errorf("%s: the request is {%v} (err=%v), expected isFenced=%t", name, request, err, test.isFenced)
		}
	}
}
