version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/epochvol/epochvol
  - local: protoc-gen-connect-go
    out: .
    opt: [module=github.com/epochvol/epochvol, simple]
