package transfer

import (
	"slices"

	"github.com/epochvol/epochvol/internal/store"
)

// takePiece returns about maxPieceBytes of versions, and the rest. A version can be as large as its write,
// so it is split if it may exceed the limit of the replica's class. No limit applies to a sealed replica.
func (g *Group) takePiece(versions []store.Version, maxPieceBytes int) (piece, rest []store.Version, pieceBytes int) {
	state, freeBytes := g.replica.GetState(), g.replica.GetCatchUpFreeBytes()
	for rest = versions; len(rest) > 0 && pieceBytes < maxPieceBytes; {
		version := rest[0]
		rest = rest[1:]
		if version.Sequence > state.Horizon || g.replica.IsVolumeDeleted(version.Volume) {
			continue
		}
		maxBlockCount := (maxPieceBytes-pieceBytes-1)/store.BlockSizeBytes + 1
		mayExceedLimit := !state.IsSealed && int64(len(version.Data)) > freeBytes
		if mayExceedLimit && len(version.Checksums) > maxBlockCount {
			var suffix store.Version
			version, suffix = splitVersion(version, uint64(maxBlockCount))
			rest = slices.Concat([]store.Version{suffix}, rest)
		}
		piece = append(piece, version)
		pieceBytes += len(version.Data) + versionOverheadBytes
	}
	return piece, rest, pieceBytes
}

// splitVersion requires a version with more than blockCount blocks of data.
func splitVersion(version store.Version, blockCount uint64) (prefix, suffix store.Version) {
	prefixBytes := blockCount * store.BlockSizeBytes
	prefix, suffix = version, version
	prefix.BlockCount, suffix.BlockCount = blockCount, version.BlockCount-blockCount
	prefix.Data, suffix.Data = version.Data[:prefixBytes], version.Data[prefixBytes:]
	prefix.Checksums, suffix.Checksums = version.Checksums[:blockCount], version.Checksums[blockCount:]
	suffix.Block += blockCount
	return prefix, suffix
}
