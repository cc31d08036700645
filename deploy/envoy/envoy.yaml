# Envoy with the tee on an inbound and an outbound listener. `make build` creates the module:
#   ENVOY_DYNAMIC_MODULES_SEARCH_PATH=target/release envoy --config-path deploy/envoy/envoy.yaml
# Put the filter directly before the router, so that it sees what the service sends and receives.
# The agent needs socket = "/run/shadowtee/tee.sock", and Envoy's user the agent's group.
admin:
  address: {socket_address: {address: 127.0.0.1, port_value: 9901}}
static_resources:
  listeners:
  - name: users
    address: {socket_address: {address: 127.0.0.1, port_value: 8080}}
    filter_chains:
    - filters:
      - name: envoy.filters.network.http_connection_manager
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
          stat_prefix: users
          route_config:
            virtual_hosts:
            - {name: service, domains: ["*"], routes: [{match: {prefix: /}, route: {cluster: service}}]}
          http_filters:
          - name: shadowtee
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.dynamic_modules.v3.DynamicModuleFilter
              dynamic_module_config: {name: shadowtee_envoy}
              filter_name: inbound
              filter_config:
                "@type": type.googleapis.com/google.protobuf.StringValue
                value: '{"agent_socket": "/run/shadowtee/tee.sock"}'
          - name: envoy.filters.http.router
            typed_config: {"@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router}
  - name: provider_calls
    address: {socket_address: {address: 127.0.0.1, port_value: 8081}}
    filter_chains:
    - filters:
      - name: envoy.filters.network.http_connection_manager
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
          stat_prefix: provider_calls
          generate_request_id: false
          route_config:
            virtual_hosts:
            - {name: provider, domains: ["*"], routes: [{match: {prefix: /}, route: {cluster: provider}}]}
          http_filters:
          - name: shadowtee
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.dynamic_modules.v3.DynamicModuleFilter
              dynamic_module_config: {name: shadowtee_envoy}
              filter_name: outbound
              filter_config:
                "@type": type.googleapis.com/google.protobuf.StringValue
                value: '{"agent_socket": "/run/shadowtee/tee.sock"}'
          - name: envoy.filters.http.router
            typed_config: {"@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router}
  clusters:
  - name: service
    load_assignment:
      cluster_name: service
      endpoints: [{lb_endpoints: [{endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 9000}}}}]}]
  - name: provider
    load_assignment:
      cluster_name: provider
      endpoints: [{lb_endpoints: [{endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 9001}}}}]}]
