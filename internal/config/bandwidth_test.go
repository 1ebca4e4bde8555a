package config

import "testing"

func TestBandwidthIsInBytesPerSecond(t *testing.T) {
	for text, expected := range map[string]Bandwidth{
		"0": 0, "50MB": 50e6, "50 MB/s": 50e6, "1.5GiB": 3 << 29, "500000": 500_000, "17066666": 17_066_666,
	} {
		var actual, reparsed Bandwidth
		if err := actual.Set(text); err != nil || actual != expected {
			t.Errorf("text=%q bandwidth=%d err=%v, expected %d", text, actual, err, expected)
		}
		if err := reparsed.Set(actual.String()); err != nil || reparsed != expected {
			t.Errorf("text=%q reparsed=%d err=%v, expected %d", actual, reparsed, err, expected)
		}
	}
}

func TestBandwidthRefusesBitsAndImplausibleValues(t *testing.T) {
	for _, text := range []string{"400Mb", "1Gb/s", "400mb", "1Gbit", "10Gbps", "10G", "50", "-1MB", "2TiB", "", "fast"} {
		var bandwidth Bandwidth
		if err := bandwidth.Set(text); err == nil {
			t.Errorf("text=%q gives bandwidth=%d, expected an error", text, bandwidth)
		}
	}
}
