version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - misspell
    - nolintlint
    - unconvert
  settings:
    errcheck:
      exclude-functions:
        - (io.Closer).Close
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    depguard:
      rules:
        formats-and-kernels:
          files: ["**/internal/{format,ivf,filter,simd,schema,column}/**", "!$test"]
          deny:
            - {pkg: github.com/segue-db/segue/internal/objstore, desc: formats and kernels do no I/O}
            - {pkg: github.com/segue-db/segue/internal/catalog, desc: formats and kernels do no I/O}
            - {pkg: github.com/segue-db/segue/internal/wal, desc: formats and kernels do no I/O}
            - {pkg: github.com/segue-db/segue/internal/filecache, desc: formats and kernels do no I/O}
            - {pkg: github.com/segue-db/segue/internal/membership, desc: formats and kernels do no I/O}
        below-planners:
          files: ["**/internal/{format,ivf,filter,simd,schema,column,objstore,catalog,wal,filecache,membership}/**", "!$test"]
          deny:
            - {pkg: github.com/segue-db/segue/internal/shard, desc: storage is below the planners and shard}
            - {pkg: github.com/segue-db/segue/internal/gate, desc: storage is below the planners and shard}
            - {pkg: github.com/segue-db/segue/internal/placement, desc: storage is below the planners and shard}
            - {pkg: github.com/segue-db/segue/internal/compaction, desc: storage is below the planners and shard}
            - {pkg: github.com/segue-db/segue/internal/throttle, desc: storage is below the planners and shard}
            - {pkg: github.com/segue-db/segue/internal/gc, desc: storage is below the planners and shard}
        below-roles:
          files: ["**/internal/{format,ivf,filter,simd,schema,column,objstore,catalog,wal,filecache,membership,shard,gate,placement,compaction,throttle,gc}/**", "!$test"]
          deny:
            - {pkg: github.com/segue-db/segue/internal/node, desc: only roles use the node runtime}
            - {pkg: github.com/segue-db/segue/internal/role, desc: only servers import roles}
            - {pkg: github.com/segue-db/segue/internal/milvusapi, desc: only the proxy imports the client protocol}
        servers:
          files: ["**/internal/**", "**/cmd/{segue,segue-gen1,seguectl}/**", "!**/internal/dev/**", "!$test"]
          deny:
            - {pkg: github.com/segue-db/segue/internal/dev, desc: only segue-dev links the development tools}
            - {pkg: github.com/versity/versitygw, desc: only segue-dev links the emulator}
            - {pkg: go.etcd.io/etcd/server, desc: only segue-dev links the etcd server}
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
