version: 1
cluster_id: example
regions: [east, west, north]
controllers:
  - {name: east-controller, region: east, api_address: "10.0.0.1:7400", quorum_address: "10.0.0.1:7401", data_directory: quorum}
  - {name: west-controller, region: west, api_address: "10.1.0.1:7400", quorum_address: "10.1.0.1:7401", data_directory: quorum}
  - {name: north-controller, region: north, api_address: "10.2.0.1:7400", quorum_address: "10.2.0.1:7401", data_directory: quorum}
nodes:
  - name: east-1
    region: east
    nbd_address: :10809
    peer_address: 7402
    control_address: localhost:7403
    data_directory: data/east-1
    capacity: 200G
  - name: west-1
    region: west
    nbd_address: west-1.example.com:10809
    peer_address: west-1.example.com:7402
    control_address: west-1.example.com:7403
    listen_host: 0.0.0.0
    data_directory: /var/lib/epochvol
    capacity: 1.5TiB
  - name: north-1
    region: north
    nbd_address: "[fd00::1]:10809"
    peer_address: "[fd00::1]:7402"
    control_address: "[fd00::1]:7403"
    data_directory: /var/lib/epochvol
    capacity: 100GB
timeouts:
  node_timeout: 45s
security:
  certificate_directory: certificates
