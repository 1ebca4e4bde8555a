//go:build poison

package pool

func init() { EnablePoisoning() }
