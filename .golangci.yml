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
        # One rule per layer of docs/architecture.md. A layer may import itself and the layers before it,
        # so a new package must be added to a layer before any of these can import it.
        utilities:
          files: ["**/internal/{syncutil,tick,paging,rawsocket}/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: utilities import no other package of the project}]
        formats-and-kernels:
          files: ["**/internal/{format,ivf,filter,simd,schema,column,vectorfile}/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: formats and kernels are below storage}]
          allow: [
            &syncutil github.com/segue-db/segue/internal/syncutil,
            &tick github.com/segue-db/segue/internal/tick,
            &paging github.com/segue-db/segue/internal/paging,
            &rawsocket github.com/segue-db/segue/internal/rawsocket,
            &format github.com/segue-db/segue/internal/format,
            &ivf github.com/segue-db/segue/internal/ivf,
            &filter github.com/segue-db/segue/internal/filter,
            &simd github.com/segue-db/segue/internal/simd,
            &schema github.com/segue-db/segue/internal/schema,
            &column github.com/segue-db/segue/internal/column,
            &vectorfile github.com/segue-db/segue/internal/vectorfile,
          ]
        storage-and-transport:
          files: ["**/internal/{objstore,catalog,wal,filecache,membership,security,framed}/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: storage and transport are below the planners and shard}]
          allow: [
            *syncutil, *tick, *paging, *rawsocket, *format, *ivf, *filter, *simd, *schema, *column, *vectorfile,
            &objstore github.com/segue-db/segue/internal/objstore,
            &catalog github.com/segue-db/segue/internal/catalog,
            &wal github.com/segue-db/segue/internal/wal,
            &filecache github.com/segue-db/segue/internal/filecache,
            &membership github.com/segue-db/segue/internal/membership,
            &security github.com/segue-db/segue/internal/security,
            &framed github.com/segue-db/segue/internal/framed,
          ]
        planners-and-replicas:
          files: ["**/internal/{gate,placement,compaction,throttle,gc,shard}/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: planners and shard are below the node runtime}]
          allow: [
            *syncutil, *tick, *paging, *rawsocket, *format, *ivf, *filter, *simd, *schema, *column, *vectorfile,
            *objstore, *catalog, *wal, *filecache, *membership, *security, *framed,
            &gate github.com/segue-db/segue/internal/gate,
            &placement github.com/segue-db/segue/internal/placement,
            &compaction github.com/segue-db/segue/internal/compaction,
            &throttle github.com/segue-db/segue/internal/throttle,
            &gc github.com/segue-db/segue/internal/gc,
            &shard github.com/segue-db/segue/internal/shard,
          ]
        runtime-and-protocol:
          files: ["**/internal/{node,milvusapi}/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: the node runtime and the client protocol are below the roles}]
          allow: [
            *syncutil, *tick, *paging, *rawsocket, *format, *ivf, *filter, *simd, *schema, *column, *vectorfile,
            *objstore, *catalog, *wal, *filecache, *membership, *security, *framed, *gate, *placement, *compaction,
            *throttle, *gc, *shard,
            &node github.com/segue-db/segue/internal/node,
            &milvusapi github.com/segue-db/segue/internal/milvusapi,
          ]
        roles:
          files: ["**/internal/role/**", "!$test"]
          list-mode: lax
          deny: [{pkg: github.com/segue-db/segue/internal/, desc: roles are below the commands}]
          allow: [
            *syncutil, *tick, *paging, *rawsocket, *format, *ivf, *filter, *simd, *schema, *column, *vectorfile,
            *objstore, *catalog, *wal, *filecache, *membership, *security, *framed, *gate, *placement, *compaction,
            *throttle, *gc, *shard, *node, *milvusapi,
            github.com/segue-db/segue/internal/role,
          ]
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
