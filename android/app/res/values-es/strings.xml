<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="channel">Copia de registros</string>
  <string name="copying">Lifeboat está copiando los registros</string>
  <string name="restricted">Puede que Lifeboat no copie con este teléfono bloqueado. Toque aquí y permita que funcione en segundo plano.</string>
  <string name="starting">Iniciando…</string>
  <string name="failed">Lifeboat se ha detenido y se está reiniciando. Si esto sigue, avise a quien se encarga del servidor.</string>
  <string name="no_key">Android no entrega la clave de los registros de este teléfono. Reinicie el teléfono. No elimine la aplicación.</string>
  <string name="no_app">Este teléfono no tiene una aplicación para eso.</string>
  <string name="saved">El archivo se ha guardado.</string>
  <string name="not_saved">El archivo NO se ha guardado.</string>
</resources>
