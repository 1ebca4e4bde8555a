package history

import "testing"

func TestHistoryOfFormatVersion1IsChecked(t *testing.T) {
	result, err := CheckFiles([]string{"testdata/format-1.history"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.GetError(); err != nil || result.OperationCount == 0 {
		t.Errorf("the check of %d operations returned %v, expected some operations and no error", result.OperationCount, err)
	}
}
