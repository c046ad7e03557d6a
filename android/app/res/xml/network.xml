<?xml version="1.0" encoding="utf-8"?>
<!-- The web view may use plain HTTP only to reach the engine on this phone. -->
<network-security-config>
  <base-config cleartextTrafficPermitted="false"/>
  <domain-config cleartextTrafficPermitted="true">
    <domain includeSubdomains="false">127.0.0.1</domain>
  </domain-config>
</network-security-config>
