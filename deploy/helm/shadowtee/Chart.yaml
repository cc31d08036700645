apiVersion: v2
name: shadowtee
description: The shadow side of shadowtee. Agents run beside your gateways.
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.33.0-0"
