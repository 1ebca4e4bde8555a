package pool

// maxIdleSliceCount bounds the storage that a free Vector keeps. It covers a log batch.
const maxIdleSliceCount = 512

// Vector is a reference-counted list of byte slices, such as the parts of one message.
// It keeps their buffers from being recycled. It is immutable once it is shared.
type Vector struct {
	Counter
	Slices  [][]byte
	buffers []*Buffer
	// Compression applies if the vector is a message to another region.
	Compression CompressionPlan
}

var vectors = Pool[Vector, *Vector]{MaxIdleCount: 512}

// AllocateVector returns an empty vector with one reference.
func AllocateVector() *Vector { return vectors.AllocateObject() }

// AppendSlice adds data, which is a part of buffer, and retains buffer.
func (v *Vector) AppendSlice(data []byte, buffer *Buffer) {
	v.Slices = append(v.Slices, data)
	v.buffers = append(v.buffers, buffer.RetainBuffer())
}

// PrependBuffer adds all of buffer before the other slices. It takes over the caller's reference.
func (v *Vector) PrependBuffer(buffer *Buffer) {
	v.Slices = append(v.Slices, nil)
	copy(v.Slices[1:], v.Slices) // slices.Insert would allocate its argument.
	v.Slices[0] = buffer.Data
	v.buffers = append(v.buffers, buffer)
}

// RetainVector adds a reference, and returns v.
func (v *Vector) RetainVector() *Vector { return vectors.RetainObject(v) }

// ReleaseVector removes a reference. The caller must not use the slices afterwards.
func (v *Vector) ReleaseVector() { vectors.ReleaseObject(v) }

// ResetObject implements Object.
func (v *Vector) ResetObject() {
	for _, buffer := range v.buffers {
		buffer.ReleaseBuffer()
	}
	v.Slices = ResetSlice(v.Slices, maxIdleSliceCount)
	v.buffers = ResetSlice(v.buffers, maxIdleSliceCount)
	v.Compression = CompressionPlan{Sections: ResetSlice(v.Compression.Sections, maxIdleSliceCount)}
}
