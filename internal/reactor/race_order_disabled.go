//go:build !race

package reactor

func (*Socket) annotateWrite() {}
func (*Socket) annotateRead()  {}
